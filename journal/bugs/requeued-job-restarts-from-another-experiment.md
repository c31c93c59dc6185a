# After a requeue, the hook restarted the model from another experiment's files

Cases: `requeued_job_restarts_from_another_experiment`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** A job that was queued again at step 15 went on from step 40 of the day before, and was COMPLETED.

**Cause.** job.sbatch ran the hook without `SHOAL_JOB_START`, so that guessed from the time of `data`. The keepers then took the requeue for the job's start.

**Fix.** job.sbatch keeps the first start in `shoal-ID.start`, and gives it to the hook and the keepers. The hook no longer guesses.
The file is in the job's folder, since the checkpoints' may be on a lost node's disk. It stays after the job, since a pre-empted script can end with status 0.

**Test.** `a_job_that_is_queued_again_keeps_its_first_start_for_its_hook` in [slurm.rs](../../tests/suite/launch/slurm.rs), `the_hook_is_told_the_start_that_a_requeued_job_was_given` in [restarts.rs](../../tests/suite/recovery/restarts.rs), and `it_fails_if_it_is_not_told_when_the_job_started` in [mitgcm_hook.rs](../../tests/suite/recovery/mitgcm_hook.rs).

**Cost.** One small file for each job that has a hook.
