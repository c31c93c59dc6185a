# A rank 0 that woke after it was left out withdrew the confirmed checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `woken_rank_0_withdraws_the_confirmed_checkpoint`.

**How it showed.** Rank 0 was paused as it chose the checkpoint on disk, and woke after the job had saved others. The next job started from the beginning.

**Cause.** Rank 0 alone decided what to abandon, and took all that had a higher number when it looked again.

**Fix.** It lists the folders before a collective. All ranks then note the highest number that may still be chosen, and meet, before it abandons any. So its successor cannot choose one that it has yet to abandon.
That note is in memory only: it is gone if all ranks are lost in the same recovery. No test stages a pause after the meeting.

**Test.** `a_rank_0_that_wakes_after_it_was_left_out_withdraws_no_checkpoint` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Up to four more small collectives in a recovery.
