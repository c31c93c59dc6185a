# mpi4py's `sendrecv` crashed a survivor

Found by a model that wrote none of the code, testing Python.

**How it showed.** One crash cost two ranks.

**Cause.** mpi4py frees the buffer of its pending send when `MPI_Mprobe` fails.

**Fix.** Before that call fails, the last request goes on from a copy, if it is a standard send.

**Test.** `a_send_outlives_the_failure_of_pythons_sendrecv` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
