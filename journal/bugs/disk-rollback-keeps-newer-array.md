# Going back to the disk left a later array as it was

Found by a model that wrote none of the code, testing the resilient loop. Case: `disk_rollback_keeps_newer_array`.

**How it showed.** An array that was protected after the disk's checkpoint kept its newest value, so steps counted twice.

**Cause.** Its first value was dropped once memory had the array.

**Fix.** It is kept until the disk has it too.

**Test.** `an_array_that_the_disks_checkpoint_lacks_gets_its_first_value_back` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** One more copy of such an array until the next write to disk.
