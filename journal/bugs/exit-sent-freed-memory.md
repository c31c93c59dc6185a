# A rank that called `exit` went on sending freed memory

Case: `exiting_rank_sends_freed_memory`.

**How it showed.** A rank called `exit(1)` with a sum or a send pending on a static vector. A destructor freed the vector, and another
took a second. The other ranks got success and wrong values.

**Cause.** The library heard of an exit only after all handlers. Until then its service thread ran the requests, and its loans stood.

**Fix.** It now hears first as well (`program/src/exit/warning.rs`), and brings the engine to a standstill (`runtime/standstill.rs`): loans are recalled, and the
service thread keeps off. A handler that calls MPI ends the standstill. The requests go on if that call waits or tests, or if the status is
0, and fail otherwise. Copying the buffers was considered and dropped: after `main` has returned they may be gone already.

Two gaps are left. A thread-local buffer may be destroyed before the library hears. And if `exit` is called by a thread that has never left a request pending, a handler that was registered after the library's
latest runs before it. The library registers again after 1, 2, 4, 8 ... hand-overs of pending work, so that takes a late handler too.

**Test.** The tests of exits in `tests/suite/messages/requests_at_disconnect.rs`. The four in which a handler spoils the buffer failed before the fix.
`crates/sim/tests/sim/messages/requests_at_exit.rs` has a partitioned send that had yet to leave, which the first version of the fix missed.

**Cost.** A branch in each call and each pass; not measured. In a standstill a rank answers nobody, as if it were in a long signal handler.
A handler that follows an exit with a status other than 0, and makes another call before it waits, may get errors. A signal handler's exit
from inside a call takes half a second longer. Each thread that has used MPI leaves one exit handler behind when it ends.

**Attacked.** A second reader found that the fix had two faults of its own.
1. With status 0, or after any wait, a handler let every request go on, freed or not. The receiver got success and wrong values.
2. With another status, a correct program got errors if its handler called a barrier before it waited, or finalized with a buffered or freed send pending.

Now sends get copies at the exit, and a collective's buffers are copied and compared. The header of `runtime/standstill.rs` has the rules. In `tests/suite/messages/requests_at_disconnect.rs`,
the tests of status 0, of an earlier handler and of any kind of send failed before. The test of a buffer that was freed before the exit holds what must not get worse.
This costs an exit with requests pending up to 64 MiB and the time to copy them; not measured. It needs `process_vm_readv`, and without that or beyond that size the old rules hold.
A send that was freed, and whose buffer was freed before the exit, cannot be told from a correct one: a handler that finalizes delivers it.

Still open, and reproduced: the two gaps above; a handler that calls MPI and then itself frees a collective's buffer; and the errors of the second fault
for a pending collective, or for an uncollected send once `main` has returned. Exporting `exit` would close the two gaps, but the library exports only what its header declares.

**Attacked again.** A third reader read the copying, reran its tests, and closed the two gaps for a call of `exit`: the library now exports a function of that name, which
hears first and then calls the C library's. The test of the exports allows that one name. The tests of a thread-local destructor and of a new thread failed before.
A return from `main` does not pass through it, and neither does a program that loads the library with `dlopen` or after the C library. There the gaps remain.

A fourth reader tried the exported `exit` with real processes: from C++ and its destructors, Fortran's `STOP`, Python, a forked child, a signal handler and two threads at once;
before `MPI_Init` and after `MPI_Finalize`; after `dlclose`; with AddressSanitizer; and with another `exit` preloaded on either side. None gave a wrong answer or hung.
The known errors after a status other than 0 now also reach a thread-local destructor that calls a barrier before it waits for a collective.
LeakSanitizer reports 64 bytes that `Region::leak` keeps on purpose, and so changes the exit status. It did that before.

Most of what is called open above [was mended later](exit-moves-requests-onto-copies.md).
