# `MPI_Win_test` can say no just after a barrier

Found by mpi4py's `testStartCompletePostTest`, which failed once on a crowded machine.

**How it showed.** The origin calls `MPI_Win_complete` and then a barrier. After that barrier, one `MPI_Win_test` on another node gave false.
A loop of those calls had that in 21 of 45,098 rounds with the release 8e622f71, and in 8 of 44,508 since (measured, at a load of about 70).

**Cause.** From reading: nothing orders the notice of completion before a barrier on another communicator.

**Not changed.** MPI asks only that repeated tests succeed in the end, and every later wait did. mpi4py's test stays as it is.
