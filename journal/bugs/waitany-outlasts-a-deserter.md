# `MPI_Waitany` outlasted a deserter

**How it showed.** Jobs in which a rank finalized in mid-step hung in 4 of 87 runs (measured). Two ranks sat in `MPI_Waitany` over sends to that rank and receives
from any rank, and the others waited for those two. `MPI_Waitall` hung in the same way, even where errors are fatal.

**Cause.** A wait for several requests failed one whose peer had left only if all were as hopeless. One request that waited for a live rank hid the rest.

**Fix.**
- A process whose leaving has closed a communicator is a *deserter*, until it is in a new one. A request fails as soon as a deserter is known to have left that request's
  communicator, whatever is beside it, and even if it is only tested. No correct program has a deserter.
- `MPI_Waitall` can cancel nothing, so it judges each request as `MPI_Wait` would.

**What is left.** If the peer left in good order, a correct program may get its other message and then cancel the request. That holds for a send too, which the standard lets
it cancel after the receiver has finalized. Until the other message comes, this looks just like a program that will hang, so only `SHOAL_MESSAGE_DEADLINE` ends it
([test](../../tests/known/waitany_outlasts_a_finalized_peer)). And where errors return, `MPI_Waitall` still waits for its other requests, as it does after any error.
Most of this [was mended later](waitany-outlasts-a-finalized-peer.md).

**Tests.** The last four of [the simulator's](../../crates/sim/tests/sim/messages/deadlines.rs), two of which hold that there is no false alarm, and `deserted` in
[deadlines.c](../../tests/programs/deadlines.c), which hung before. The jobs that first showed it held in 60 of 60 runs (measured).

**Cost.** A program that carries on after a desertion gets an error for a request to that process which it might have cancelled. Once any peer is known to have left,
a pass of `MPI_Waitall` looks up each of the 64 requests that it watches, and not just the first. That was not timed.

**Attacked.** `MPI_Waitall` can cancel nothing, but another thread can. A correct program that stopped its listener so got an error once one of its two peers had finalized (measured).
A process with `MPI_THREAD_MULTIPLE` and a second thread now keeps the old rule, and so the old hang, unless the peer is a deserter. `cancelled_beside_a_live_rank` in [threads.c](../../tests/programs/threads.c) failed before.
Wildcard receives of a rank's own messages, after all others had left, gave no error. A wait for 40,000 requests after a third rank had left took 0.47 s, and 0.39 s before the fix (measured once each).
