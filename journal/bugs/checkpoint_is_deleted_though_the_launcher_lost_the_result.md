# The checkpoint was removed though the launcher had lost the result

Found by a model that wrote none of the code, testing checkpoints.

**How it showed.** The disk of `shoal run > log` was full. The launcher failed the job, but the ranks had finalized and removed the checkpoint.

**Cause.** Nothing waited for the launcher to write what the ranks had printed.

**Fix.** Before a rank signs out of the checkpoint's folder, it asks the launcher for a receipt for its output. Without one, the checkpoint stays. Leaving the removal to the launcher was rejected: a script's second program would find the first one's checkpoint.

**Test.** `the_checkpoint_stays_if_the_launcher_cannot_write_the_result` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).
The first version took an unread reply for a refusal under `shoal srun`, and so kept every job's checkpoint. `a_job_that_succeeds_under_slurm_leaves_no_checkpoint` holds that.

**Cost.** With checkpoints on disk, `MPI_Finalize` waits for a reader that has stalled.

No receipt can come back under `srun`. [A later fix](job-fails-after-removing-its-checkpoint.md) covers that.
