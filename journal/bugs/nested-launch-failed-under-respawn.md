# A rank's own `mpiexec` failed under `--respawn`

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** The inner job was refused in `MPI_Init`.

**Cause.** It inherited the outer job's `SHOAL_JOIN_DIR`.

**Fix.** A launcher marks the directory that it gives its ranks. An inner one ignores that directory unless it has `--join`.

**Test.** `a_rank_of_a_job_that_respawns_can_launch_another_job` in [nested_launches.rs](../../tests/suite/launch/nested_launches.rs) fails without the fix.
