# `shoal status PID` denied the job of `mpiexec` under Slurm

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** It said that the process was in no job. So did `suspend-timeouts`.

**Cause.** It looked only at descendants, and Slurm's tasks descend from its daemon.

**Fix.** The tasks have their launcher's host and id in a variable.

**Test.** `status_finds_a_job_by_the_id_of_its_mpiexec` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** The last resort of the search also reads each process's environment.
