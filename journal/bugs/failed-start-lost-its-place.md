# A persistent collective that one rank failed to start matched its next round

**How it showed.** With two real processes that had asked for error codes. Rank 0's `MPI_Start` of round 2 failed, since it had not waited for round 1.
It went on to round 3, which was summed with rank 1's round 2, and both had success. So they did when `MPI_Startall` failed for an earlier request of its array.

**Cause.** An invalid argument closes the communicator that a collective names, but these two calls name none. So nobody was told.

**Fix.** Their error lists the communicators of the collectives that were not started, and those are closed just before the program's handler runs (`mpi/src/request.rs`).
A handle that stands for no request names no collective, so nothing can be closed for it, as for an invalid communicator.

**Test.** `failed_start` in `tests/programs/persistent.c`, which failed before. `failed_start_of_a_message` holds that nothing else is closed.

**Cost.** Availability, after an error. If a buffered send fails in `MPI_Startall`, even for a fault elsewhere, the collectives behind it in the array can no longer be started one by one:
their communicators must be rebuilt. To start them all the same would use buffers that the program may take to be free. No change of protocol.

## What else was tried

All with real processes, and nothing was changed for it.

- Every pair of 62 calls on a communicator, and of 48 on an intercommunicator, with one rank in the one and the rest in the other. They were collectives with empty and other blocks, roots and operations,
  persistent ones, and the calls that make groups, topologies and windows. A rank succeeded only where that is promised: in a gatherv or scatterv in which another pair's counts differed.
- 150 rounds in which duplicates, shrinks, agreements, splits, sums, persistent sums in different orders and partitioned messages were under way at once, on both kinds of communicator.
  The parent was freed early in half of them, with a probed message still to be received. Messages were left over on freed and revoked children. Every result was right.
- Duplicates of `MPI_COMM_SELF` have the same name in every process. To revoke, shrink or agree on one did not touch another's.
- A partitioned message that is shorter than its receive succeeds like any short message, and its status has the true count. `MPI_Parrived` is then true of every partition, even one beyond that count.
- Sessions are not implemented.
