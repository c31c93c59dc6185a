# A rank that called `exit` went on sending freed memory

Case: `exiting_rank_sends_freed_memory`.

**How it showed.** A rank called `exit(1)` with a sum or a send pending on a static vector. A destructor freed the vector, and another
took a second. The other ranks got success and wrong values.

**Cause.** The library heard of an exit only after all handlers. Until then its service thread ran the requests, and its loans stood.

**Fix.** It now hears first as well (`os/src/exit/warning.rs`), and brings the engine to a standstill (`runtime/standstill.rs`): loans are recalled, and the
service thread keeps off. A handler that calls MPI ends the standstill. The requests go on if that call waits or tests, or if the status is
0, and fail otherwise. Copying the buffers was considered and dropped: after `main` has returned they may be gone already.

Two gaps are left. A thread-local buffer may be destroyed before the library hears. And if `exit` is called by a thread that has never left a request pending, a handler that was registered after the library's
latest runs before it. The library registers again after 1, 2, 4, 8 ... hand-overs of pending work, so that takes a late handler too.

**Test.** The tests of exits in `tests/suite/parting.rs`. The four in which a handler spoils the buffer failed before the fix.
`crates/sim/tests/exiting.rs` has a partitioned send that had yet to leave, which the first version of the fix missed.

**Cost.** A branch in each call and each pass; not measured. In a standstill a rank answers nobody, as if it were in a long signal handler.
A handler that follows an exit with a status other than 0, and makes another call before it waits, gets errors. A signal handler's exit
from inside a call takes half a second longer. Each thread that has used MPI leaves one exit handler behind when it ends.
