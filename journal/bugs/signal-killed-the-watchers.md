# A signal to a batch job killed its watchers

Cases: `signal_to_a_batch_job_kills_its_watchers`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** After `scancel --signal=USR1`, a job that lost its batch host was not queued again.

**Cause.** That signal goes to every step, and the watchers died of it.

**Fix.** They ignore such signals, and obey SIGTERM only if the job no longer runs. The script starts them anew if a signal to itself has ended them. To kill them as it exits was tried, and left a job whose batch host was ordered down with nobody to requeue it.

**Test.** `a_job_that_loses_its_batch_host_resumes_from_disk` in [slurm.rs](../../tests/suite/launch/slurm.rs). It now signals the job first.
