# A job failed after it had removed its checkpoint

**Found by** a model that wrote none of the code, testing [the receipt for output](checkpoint_is_deleted_though_the_launcher_lost_the_result.md).

**How it showed.** `shoal srun ./model > /dev/full` lost the result and the checkpoint. So did `shoal run` if the result was still in a filter or a buffer, or was written after `MPI_Finalize`.

**Cause.** The last rank removed the checkpoint inside `MPI_Finalize`, and the job can fail after that.

**Fix.** That rank only renames the folder, so that a script's next program does not find it, and hands it to the launcher. The launcher removes it if the job succeeds, and otherwise gives it its name back.
Under a wrapper only lost output counts. A failure may be that of the script's second program, which must not be resumed from the first one's checkpoint.
The receipt stays, since with `--machines` another launcher may be the one that loses the output.

**Tests.** `the_checkpoint_stays_if_the_result_is_lost_behind_srun` and `a_job_that_fails_after_finalizing_can_be_resumed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs). Both fail without the fix.

**Cost.** One rename and one sync at the end of a job, and one more request between a rank and its launcher. A launcher that is killed, or that cannot see the directory from where `srun` is called, leaves the folder for the next job to remove.

**What this did not mend.** Other launchers learn that output is lost only when no process of Shoal's is left to hear it. To keep every checkpoint there would have the next job of a chain refused. That guess was [wrong](../last-checkpoint.md).
