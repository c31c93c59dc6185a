# Freeing a communicator beside a blocked receive gave the wrong source

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The status named rank 0 for a message from rank 1, or the process panicked.

**Cause.** The call kept a reference into the handle's slot, which another communicator then took.

**Fix.** Under `MPI_THREAD_MULTIPLE` every entry point holds its communicator until it returns, and errors go to that handler.

**Test.** `free_beside_a_blocked_call` in [interference.c](../../tests/programs/interference.c).

**Cost.** Two atomic operations a call at that thread level, except on predefined communicators.
