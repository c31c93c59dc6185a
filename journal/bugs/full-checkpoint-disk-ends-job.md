# A full checkpoint disk ended a healthy job

Found by a model that wrote none of the code, testing the resilient loop. Case: `full_checkpoint_disk_ends_job`.

**How it showed.** `MPIX_Checkpoint_wait` aborted, and so lost the checkpoint in memory too.

**Cause.** Its error went to the fatal handler.

**Fix.** That error is always returned.

**Test.** `a_failed_write_is_the_waits_error_even_after_a_recovery_and_ends_no_job` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** A program that relies on the wait must look at its code.
