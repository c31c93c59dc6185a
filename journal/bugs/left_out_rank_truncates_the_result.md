# A rank that knew that it was left out created the result anew

Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** Rank 0 was paused as it set itself up. It woke, computed for 5 s and reached its `fopen("w")`. That erased over 50 records that its spare had committed, and the status was 0.

**Cause.** Such a rank [loses the files that it has open](left-out-rank-appends-its-stale-buffer.md), but ran on until its next call.

**Fix.** If the loop's error will be fatal, a thread ends the process as soon as it knows.

**Test.** `a_rank_that_was_left_out_ends_before_it_can_create_a_file_anew` in [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix.

**Cost.** None.

## What was left, until [the gate](../gate.md)

A program that had asked for error codes was promised its error, so it could not be ended.
A filter on its system calls could never be lifted, so it could write no report of its own after the loop. A limit of 0 open files stops neither `rename` nor `unlink`, and would also cut off the library. Neither was built.
