# Stopping a tool that never calls MPI killed its wrapper

Found by a model that wrote none of the code, testing the launchers. Case: `stopped_tool_kills_its_wrapper`. A regression of 4b6b257f.

**How it showed.** Under Hydra, `timeout 2 ./monitor | gzip` in a wrapper failed a healthy job, if the monitor was built with `mpicc`.

**Cause.** Every executable that was linked with the library got a witness as it loaded.

**Fix.** It gets one then only if some object names `MPI_Init`, `MPI_Session_init` or a longer form. Others get theirs when they start MPI.

**Test.** `a_wrapper_may_stop_a_tool_that_never_starts_mpi` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).

**Cost.** A program that names them only in a plug-in is unwatched until it calls one. A tool that names one, or whose libraries do, still counts as a rank.
