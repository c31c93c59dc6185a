# A former spare kept a newer array when the job went back to the disk

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A wrong sum with status 0.

**Cause.** A first value was noted only if the checkpoint lacked the array.

**Fix.** It is noted whenever a process first protects the name.

**Test.** `a_spares_late_array_goes_back_to_its_first_value_with_the_disk` in [rollback.rs](../../tests/suite/rollback.rs).

**Cost.** A spare holds one more copy of its arrays until the next checkpoint is on disk.
