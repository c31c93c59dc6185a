# An agreement that was run again left out a silent rank

Cases: none. It was [a suspicion](suspicions-forgotten.md).

**How it showed** (simulated). One member missed a decision, and the others freed the communicator and 4,160 more. The agreement was run again, and had a paused rank evicted that no open call needed.

**Cause.** With no record left, the old decision was proposed again, and that needs every node or its eviction.

**Fix.** A member that the old proposal counted can have left only with the decision. Once the proposer knows that, it announces what a waiting member's node has accepted. [The design](../../docs/design/failures.md#agreement) says why that is the decision.

**Test.** `a_member_that_missed_a_decision_gets_it_though_the_others_have_forgotten_the_group` in crates/sim/tests/forgotten.rs now also holds that nobody is left out.

**Cost.** None is known. No packet has changed.
