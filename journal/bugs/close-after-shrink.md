# Closing a file after a shrink failed the recovered job

Found by a model that wrote none of the code, testing the fixes to files.

**How it showed.** `MPI_Finalize` failed for an error on a file that was not handled.

**Cause.** A recovery excused only the errors before it.

**Fix.** After a recovery, a close that fails for a fault is not held against the job. A rank's own failed sync still is.

**Test.** `closing_a_file_after_a_recovery_fails_the_job_only_if_the_disk_fails` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
