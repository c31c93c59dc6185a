# Each keeper got and decrypted every rank's entries

**Found by** a model that wrote none of the code, reading it.

**How it showed.** With 100 KB of variables that differ by rank, a keeper held 5, 9 and 15 MB among 32, 64 and 128 ranks, and 8, 15 and 27 after a recovery.

**Cause.** Environments and the models' records went by one allgather to all keepers. When a spare came, all were sent the history again.

**Fix.** [Circles, records only for leaders, and the history only for spares](../keepers-at-size.md).

The new code's memory was read only among 32 and 64 ranks, which each make one circle. It was 11 and 15 MB, and 6 and 13 after a recovery, by another percentile of the processes. So the bound is counted, and not measured.

**Test.** `a_circle_is_small_and_is_on_many_nodes_however_ranks_are_placed` holds the bound, and `a_spare_gets_its_ranks_environment_from_the_keepers_of_its_circle` the result. No test bounds a fence's bytes or the history's.

**Cost.** If ranks differ, a spare cannot replace one that was lost together with some 32 others, evenly spread over the job. Small jobs gain nothing.
