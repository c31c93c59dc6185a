# A running job recovered from another job's checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `running_job_loads_another_jobs_checkpoint`.

**How it showed.** A second job had resumed from its directory, and the first ended on the second's numbers.

**Cause.** Both wrote under one id.

**Fix.** Each job has a folder of its own. A lock keeps the second from removing the first's.

**Test.** `a_running_job_keeps_its_own_checkpoint_when_another_goes_on_from_that` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Where locks do not reach across nodes, the first can still lose its copy on disk. It then gets an error.
