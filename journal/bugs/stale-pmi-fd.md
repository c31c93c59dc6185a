# An outer step's `PMI_FD` failed an inner `srun --mpi=pmix`

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `MPI_Init` said that the descriptor had not reached the process.

**Cause.** Slurm passes on the outer step's variables, and `PMI_FD` came first.

**Fix.** It is ignored if it names no socket, PMIx is offered, and no launcher between the daemon and the process has set it.

**Test.** `a_step_with_pmix_ignores_the_pmi_of_the_step_that_started_it` in [nested_launches.rs](../../tests/suite/launch/nested_launches.rs) fails without the fix.
