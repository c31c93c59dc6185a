# A long write of a healthy job failed another job's open

Found by a model that wrote none of the code, testing the fixes to files.

**How it showed.** `MPI_ERR_FILE_IN_USE`, while the first job was in a write of many small pieces.

**Cause.** The writer kept one lock for the whole call, and so looked stalled.

**Fix.** It takes a new lock every 250 ms. One system call that takes over 2 s still looks stalled.

**Test.** `a_long_write_that_gets_on_bars_no_other_job` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
