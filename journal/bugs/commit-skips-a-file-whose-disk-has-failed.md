# A commit skipped a file whose file system had failed

Case: `commit_skips_a_file_whose_disk_has_failed`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** XFS shut down under a series, and three more commits succeeded. The resumed job ended with 0, and 30 steps were zero bytes.

**Cause.** Any error of `fstat` was taken to mean that the descriptor had been closed.

**Fix.** Only `EBADF` means that. Any other error on a descriptor that is open for writing fails the commit.

**Test.** In [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix: `a_commit_fails_if_a_file_system_has_failed`.

**Cost.** A deleted scratch file on such a disk also ends the job.
