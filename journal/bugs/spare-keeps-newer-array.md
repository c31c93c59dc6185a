# A former spare kept a newer array when the job went back to the disk

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A wrong sum with status 0.

**Cause.** A first value was noted only if the checkpoint lacked the array.

**Fix.** The spare notes what the array held before its first restore. If the array holds something else when the checkpoint lacks it, the loop fails, and a new job can resume.
Putting that value back was tried first, but a model may have set a new one.

**Test.** `a_spare_takes_no_late_array_back_to_an_older_checkpoint` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** A spare holds one more copy of its arrays until the next checkpoint is on disk.
