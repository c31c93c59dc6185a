# `MPI_Finalize` waited twice for a pause beside an idle spare

All figures are simulated.

**How it showed.** Seed 1000910087304. A rank stopped on a node that also had an idle spare, and the link from that node to rank 0's was cut.
The ranks of a third node finalized after 7.2 s, and rank 0 after 14.1.

**Cause.** Rank 0 heard of the stopped rank only through the third node, which left before it had passed on the heartbeat that says that the work has stopped.
[An earlier fix](finalize-waited-twice-for-a-pause.md) takes a node for idle if its status shows each process to be silent or finalizing. An idle spare is neither.

**Fix.** Idle spares count too. That holds only if the status is the one that the latest heartbeat names, lists a quiet process, and counts as many recruits as the ledger has for the node.
So a spare that the node knows to have work is never taken for idle.

**Test.** `so_it_does_beside_an_idle_spare_whose_node_is_heard_at_second_hand` in `crates/sim/tests/sim/messages/freed_receives.rs`, and the seed in `crates/sim/tests/sim/failures/soak.rs`. Both fail without the fix.

**Cost.** No change of protocol. Time not measured.

**Attacked.** A second reader found no way to end a job under a spare that has work. The rule lets ranks leave `MPI_Finalize`, but neither dismisses spares nor enters "finished" in the ledger.
It trusts a heartbeat about a spare beside a pause no further than one about a spare on a node of its own, and whoever recruits a spare is at work until the ledger shows that it has joined.
`nobody_finalizes_while_a_spare_works_beside_a_pause` recruits the spare at 200 times, from 0 to 10 s into the pause. In a third of them a link is cut, and in another third the recruiter dies.
It fails if recruited spares are taken for idle too.
