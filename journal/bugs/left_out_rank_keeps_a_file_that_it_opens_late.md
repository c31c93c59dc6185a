# A left-out rank wrote to a file that it had opened after waking

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** Its record landed among the survivors' as it exited.

**Cause.** [The second fix](left-out-rank-appends-its-stale-buffer.md) gave up the files only once.

**Fix.** They are given up again at each fault, and as the loop ends.

**Test.** `a_rank_that_was_left_out_loses_a_file_that_it_has_opened_since` in [streams.rs](../../tests/suite/recovery/streams.rs).
