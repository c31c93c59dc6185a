# A rank's departure overtook its report of a mismatch

Found by `making_a_group_against_a_wait_for_a_collective_is_a_mismatch`, which failed once in the suite at 63481701.

**How it showed.** Rank 1 makes a group while rank 0 waits for a barrier. Both should get `MPI_ERR_NOT_SAME`. Once in 80 runs on a busy machine (measured at 8c0cde75), rank 1 got `MPIX_ERR_PROC_FAILED`.

**Cause** (reproduced in the simulator). Rank 0 finds the mismatch, closes the communicator and enters `MPI_Finalize`. The closing travels by the agents, and its answer that it has left by the channel.
If the answer came first, the waiter blamed the departure. Neighbourhood collectives had the same race, as did a rank that freed the communicator.

**Fix.** Every answer that says that a rank has left follows one on the same channel that says why the communicator was closed. The tombstone of a freed communicator keeps that too.
The loss of a process or a link is not passed on so, since only the agents know whom to believe. Nor is a revocation.

**Not taken.** To wait a while before blaming a departure would only have made the race rarer, and every true departure later.

**Tests.** The two named `a_departure_never_overtakes_the_mismatch_of_...` in [mismatches.rs](../../crates/sim/tests/sim/collectives/mismatches.rs) lose all of rank 0's control packets for 2 s, which forces the order. Both fail without the fix.

**What is left.** A rank that has freed over 4,160 communicators since keeps no record. It can overtake the agents only if it does that before they have passed on the error.
