# After one crash, a small disk took no more checkpoints

Found by a model that wrote none of the code, testing the resilient loop. Case: `abandoned_checkpoint_fills_the_disk_for_good`.

**How it showed.** Two folders stayed for good, and a third never fitted.

**Cause.** A recovery forgot the pending write, so it was neither saved nor removed.

**Fix.** It stays pending across passes, and is then saved, removed or abandoned.

**Test.** `a_failed_write_is_the_waits_error_even_after_a_recovery_and_ends_no_job` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) holds the cause. No test fills a disk.

**Cost.** None known.
