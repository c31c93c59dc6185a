# A job that could not save its last checkpoint had status 0

Cases: `unsaved_last_checkpoint_ends_with_status_0`.

**Found by** a model that wrote none of the code.

**How it showed.** On a full disk the job warned and succeeded, with step 10 on disk in place of 40. Reading the warnings showed the same for a sync with no directory.

**Cause.** A failed write is never fatal, and nothing looked again at the end.

**Fix.** The keepers try once more before they finalize, and rank 0's then looks at the disk. Failing `MPI_Finalize` was rejected, since it would cut off the program's last output, even where that try succeeds.

**Test.** `a_job_whose_last_checkpoint_cannot_be_saved_has_failed` in [saving.rs](../../tests/suite/recovery/saving.rs).

**Cost.** A job with all its results has status 1 if only the disk of its checkpoints is full.
