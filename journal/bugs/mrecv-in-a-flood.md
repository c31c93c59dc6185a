# `MPI_Mrecv` panicked in a flood

Found by a model that wrote none of the code, testing the real system.

**How it showed.** Among 129 ranks, a receiver that took its messages by matched probes ended the job.

**Cause.** Prefetching took the first queued message for the matched one, but a claimed message is no longer in the queue.

**Fix.** It looks the matched message up, among the claimed ones too, and searches from the key after it.

**Test.** `matched_probes_in_a_flood` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
