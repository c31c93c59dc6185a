# `system("./mpi_tool")` hung under Slurm

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** The tool waited in `MPI_Init`, and its rank for the tool.

**Cause.** It inherited the rank's socket to Slurm, which let it begin a second session.

**Fix.** A rank locks that socket. A child does not inherit the lock, and is refused at once, with the remedy.

**Test.** `an_mpi_program_that_a_rank_starts_is_refused_under_slurm` in [nested_launches.rs](../../tests/suite/launch/nested_launches.rs) fails without the fix.
