# `MPI_Finalize` waited twice for a pause beside an idle spare

All figures are simulated.

**How it showed.** Seed 1000910087304. A rank stopped on a node that also had an idle spare, and the link from that node to rank 0's was cut.
The ranks of a third node finalized after 7.2 s, and rank 0 after 14.1.

**Cause.** Rank 0 heard of the stopped rank only through the third node, which left before it had passed on the heartbeat that says that the work has stopped.
[An earlier fix](finalize-waited-twice-for-a-pause.md) takes a node for idle if its status shows each process to be silent or finalizing. An idle spare is neither.

**Fix.** Idle spares count too. That holds only if the status is the one that the latest heartbeat names, lists a quiet process, and counts as many recruits as the ledger has for the node.
So a spare that the node knows to have work is never taken for idle.

**Test.** `so_it_does_beside_an_idle_spare_whose_node_is_heard_at_second_hand` in `crates/sim/tests/draining.rs`, and the seed in `crates/sim/tests/faults.rs`. Both fail without the fix.

**Cost.** No change of protocol. Time not measured.
