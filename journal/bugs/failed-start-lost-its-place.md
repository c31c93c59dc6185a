# A persistent collective that one rank failed to start matched its next round

**How it showed.** With two real processes that had asked for error codes. Rank 0's `MPI_Start` of round 2 failed, since it had not waited for round 1.
It went on to round 3, which was summed with rank 1's round 2, and both had success. So they did when `MPI_Startall` failed for an earlier request of its array.

**Cause.** An invalid argument closes the communicator that a collective names, but these two calls name none. So nobody was told.

**Fix.** Their error lists the communicators of the collectives that were not started, and those are closed just before the program's handler runs (`mpi/src/request.rs`).
A handle that stands for no request names no collective, so nothing is closed for it [until the next start](stray-collectives.md).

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

## A call on a communicator that was still being made

**How it showed.** With four real processes. Rank 0 summed on the result of `MPI_Comm_idup` before it had waited for it, which MPI forbids, and got `MPI_ERR_COMM`.
It then waited, and its second sum was added to the others' first. All had success.

**Cause.** The error found no group to close, since the handle had none yet. Agree, shrink and rebuild took the same path.

**Fix.** The handle notes such calls, and their places are used up in order when its request completes, before any other call can use it (`miss` in `mpi/src/comm.rs`).

**Test.** `before_it_is_made` in `tests/programs/rejections.c`, which failed before.

**Cost.** None for a valid program. At first the others heard of the error only once that rank had completed its request.

**Heard late.** That took as long as the rank liked. The engine now keeps those calls, and uses up their places as soon as the group exists, also while the program computes (`engine/src/engine/missed.rs`).
`while_it_is_uncollected`, in the same file, hung before. It costs a valid program nothing.

**Attacked.** In 18 runs with an early collective, agreement or shrink, the others heard within a millisecond although that rank only computed (simulated).
But in that test it waits in a barrier, and nothing is timed, so it is less strict than the known issue's test was. `while_it_computes` has both again, and fails if the engine's timer does not catch up.

**Tried beside it,** with no wrong answer. Each round carried its number, and one rank of four erred.
- 136 cases in C, on one node and on two: blocking, nonblocking and persistent forms of ordinary, uneven, large-count, neighbourhood and intercommunicator calls. The errors were a null request or buffer,
  an uncommitted type, a negative count, a start of an active request, a bad handle or the same request earlier in `MPI_Startall`, and cancelling or freeing an active collective.
- 6 cases in Fortran with sections: a failed `MPI_Startall`, sections that were too short, an uncommitted type and a negative large count.
- Only read, not run: the Rust API's checks, each of which closes the communicator, and the paths of a full table of handles or a failed mapping.

A call whose handle stands for no communicator at all is not a call on any, so it has no place to keep. [The next call finds it out](stray-collectives.md).
