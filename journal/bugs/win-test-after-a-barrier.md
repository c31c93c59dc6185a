# `MPI_Win_test` can say no just after a barrier

Found by mpi4py's `testStartCompletePostTest`, which failed once on a crowded machine.

**How it showed.** The origin calls `MPI_Win_complete` and then a barrier. After that barrier, one `MPI_Win_test` on another node gave false.
A loop of those calls had that in 21 of 45,098 rounds with the release 8e622f71, and in 8 of 44,508 since (measured, at a load of about 70).

**Cause.** Nothing ordered the notice of completion before a barrier on another communicator. With 2% of packets lost, it showed within 40 rounds.

**Fix.** MPI asks only that repeated tests succeed in the end, but programs rely on more. `MPI_Win_complete` now waits for a reply from each target on another node, which it asks for behind the notice.

**Test.** `a_barrier_does_not_overtake_the_end_of_an_access_epoch`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** One more round trip in `MPI_Win_complete`, for all targets at once. It was not timed.
