# Once the disk had failed, a crash inside a commit ended the job

Found by a model that wrote none of the code, testing the resilient loop. Case: `crash_in_a_commit_ends_a_job_whose_disk_is_gone`.

**How it showed.** The recovery failed with "cannot withdraw", for a folder that was never made.

**Cause.** Only a failed write excused a failure to abandon, and no write had begun.

**Fix.** If a survivor has planned its write and never begun it, the checkpoint can never be whole. It is then abandoned in the background, only to free its room.

**Test.** `a_recovery_from_a_crash_in_a_commit_needs_no_disk` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One more collective in a recovery that goes back beyond a pending checkpoint.
