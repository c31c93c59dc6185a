# A former spare could not go back to the disk

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A spare restored an array that the disk's checkpoint lacked. When all had to go back to the disk, the loop failed.

**Cause.** Only the lost process had known the array's first value.

**Fix.** While the disk's checkpoint lacks an array, each image also has its first value, and a spare takes that over.

**Test.** `a_spare_takes_no_late_array_back_to_an_older_checkpoint`, which demanded the error and now demands the right result, in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** Such an array is copied twice until a checkpoint on disk has it.
