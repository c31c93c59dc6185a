# The receipt for output tore lines, and a slow reader kept a checkpoint

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** After a reader had paused for 20 s, a job that succeeded left its checkpoint, and the next resumed that. A line that spanned `MPI_Finalize` was torn (`finalize_tears_the_lines_of_the_result`).

**Cause.** [The receipt](checkpoint_is_deleted_though_the_launcher_lost_the_result.md) had a time limit, and forwarded unfinished lines.

**Fix.** It does neither.

**Test.** `a_slow_reader_gets_whole_lines_and_keeps_no_checkpoint_on_disk` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** The receipt does not cover a last line that has no end.
