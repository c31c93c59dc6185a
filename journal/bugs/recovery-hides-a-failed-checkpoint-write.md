# A recovery hid a failed write of a checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `recovery_hides_a_failed_checkpoint_write`.

**How it showed.** After a crash, the wait succeeded with nothing on disk.

**Cause.** Each pass forgot the pending write.

**Fix.** The ranks share one ledger of the disk, which outlives passes and is given to spares.

**Test.** `a_failed_write_is_the_waits_error_even_after_a_recovery_and_ends_no_job` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** A few more small collectives in each recovery.
