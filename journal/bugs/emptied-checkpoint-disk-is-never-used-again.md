# A disk that came back empty was never written again

Found by a model that wrote none of the code, testing the resilient loop. Case: `emptied_checkpoint_disk_is_never_used_again`.

**How it showed.** Every later write failed for want of the job's folder.

**Cause.** Only the start of a job made it.

**Fix.** Rank 0 makes it again as it tidies.

**Test.** `a_disk_that_comes_back_empty_is_written_again` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** One write still fails first.
