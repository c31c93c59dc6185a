# A job began again although its first checkpoint was on disk

Found by a model that wrote none of the code, testing the resilient loop. Case: `first_checkpoint_on_disk_is_passed_over`.

**How it showed.** A rank and its partner were lost before the second commit.

**Cause.** The disk was tried only once a checkpoint had been confirmed.

**Fix.** It is tried whenever a write has begun.

**Test.** `the_disks_checkpoint_is_taken_even_if_none_was_confirmed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None known.
