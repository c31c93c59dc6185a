# An agreement that was run again left out a silent rank

Cases: none. It was [a suspicion](suspicions-forgotten.md).

**How it showed** (simulated). One member missed a decision, and the others freed the communicator and 4,160 more. The agreement was run again, and had a paused rank evicted that no open call needed.

**Cause.** With no record left, the old decision was proposed again, and that needs every node or its eviction.

**Fix.** A member that the old proposal counted can have left only with the decision. Once the proposer knows that, it announces what a waiting member's node has accepted. [The design](../../docs/design/failures.md#agreement) says why that is the decision.

**Test.** `a_member_that_missed_a_decision_gets_it_though_the_others_have_forgotten_the_group` in crates/sim/tests/sim/create/forgotten_groups.rs now also holds that nobody is left out.

**Cost.** None is known. No packet has changed.

**Attacked.** The shortcut is safe if the promise that it relies on was made after the decision. That failed only where [a ballot was used twice](stale-answers.md), which could also
give a second decision without the shortcut. And if the member that had missed the decision died just then, the silent were still evicted. The proposer now stops
(`nobody_is_evicted_for_an_old_decision_that_nobody_needs_any_more` in `agent::tests::races`).
