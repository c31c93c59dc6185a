# Under `mpiexec` in Slurm, ranks waited in start-up for a task that had died

**Found by** `make status-rule`, in its times.

**How it showed.** One rank was killed before `MPI_Init`. The job ended only at `SHOAL_STARTUP_DEADLINE`, where `shoal run` ends it at once.

**Cause.** Slurm serves the barrier, so Shoal's launcher did not know that anybody waited.

**Fix.** A rank tells it when it begins start-up. It ends the job if a task has ended without joining that program. To end the job at any early failure would stop tasks that never use MPI.

**Test.** `under_slurm_a_task_that_ends_before_start_up_does_not_keep_the_others_waiting` in [exit_status.rs](../../tests/suite/launch/exit_status.rs) fails without the fix.
