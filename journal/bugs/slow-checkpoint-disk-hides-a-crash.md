# A stalled checkpoint disk hid a crash

Found by a model that wrote none of the code, testing the resilient loop. Case: `slow_checkpoint_disk_hides_a_crash`.

**How it showed.** The error came after 29 s.

**Cause.** The wait blocked on its thread.

**Fix.** The ranks meet every 100 ms while they wait.

**Test.** `a_wait_for_a_stalled_disk_hears_of_a_crash` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None known.
