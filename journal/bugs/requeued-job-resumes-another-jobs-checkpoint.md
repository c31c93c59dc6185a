# A job that was queued again resumed another job's checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `requeued_job_resumes_another_jobs_checkpoint`.

**How it showed.** It was COMPLETED with the old job's forecast.

**Cause.** job.sbatch set `SHOAL_RESUME=on` at any restart.

**Fix.** A job's folder records `SLURM_JOB_ID`, and the script sets `own`, which takes only such a checkpoint.

**Test.** `a_batch_job_that_starts_again_resumes_only_its_own_checkpoint` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Users must change their copies of the script.
