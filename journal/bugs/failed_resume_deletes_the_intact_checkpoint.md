# A resume that failed deleted the only whole checkpoint

Found by a model that wrote none of the code, testing checkpoints.

**How it showed.** One file of the newer checkpoint was damaged. The resume named it and failed, but had removed the older checkpoint.

**Cause.** Rank 0 began to tidy once it had read its own file.

**Fix.** A barrier follows the reading.

**Test.** `a_resume_that_fails_for_a_damaged_file_removes_no_older_checkpoint` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).
