# A wrapper that ended its serial helper killed a healthy job

**Found by** a model that wrote none of the code, testing Slurm. The last release did not have it.

**How it showed.** Under plain `srun`, Hydra or `mpirun`, a wrapper with `| tee` sent SIGTERM to a tool that calls only `MPI_Initialized`. A witness took that for a rank's crash, and killed the wrapper.

**Cause.** A program counted as a rank if it named a function that starts with `MPI_Init`.

**Fix.** The name must end there, or go on with an underscore.

**Test.** `a_wrapper_may_stop_a_tool_that_never_starts_mpi` in [witnesses.rs](../../tests/suite/launch/witnesses.rs). It was seen to fail without the fix.

**Cost.** None. A tool that names `MPI_Init` but has not called it still counts as a rank, since a rank looks the same before that call.
