# The wait for the chair kept starting afresh

Cases: none. A second reader found these in the rule that [only the job evicts](crossed-evictions.md).

**How it showed** (simulated). A rebuild hung for ever if the chair had heartbeats but took no petition. With such a chair and several communicators
that had each lost a member, healthy ranks gave up and failed for good. So did they when chairs lost power one after another.

**Cause.** A node takes the chair itself once its petition has waited for 7 s. That wait began again with each new chair, with each vote that was carried for somebody else,
and whenever a rebuild renewed its spares' reservations, which it does every 5 s. In the first two cases the deadline of 15 s ran on. In the last it began again too.

**Fix.** The wait begins again only when a chair that has noted the petition carries a vote. Spares stay in the petition during a renewal. A node that
takes the chair in a term without a ballot waits for no rival.

**Test.** In `agent::tests::votes`: `a_rebuild_passes_over_a_chair_that_takes_no_petition`, `many_communicators_pass_over_a_chair_that_takes_no_petition`
and `chairs_that_fail_in_turn_cost_no_healthy_rank`.

**Cost.** More nodes may take the chair at once after it has failed. Not measured. No packet has changed.

**Attacked.** A second reader dropped every petition and a tenth of all other packets, while two chairs lost power in turn. Only the silent member was left out, in time
(simulated, `a_shrink_passes_over_several_chairs_that_take_no_petition`).
