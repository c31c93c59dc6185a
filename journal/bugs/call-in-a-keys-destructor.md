# A blocking call in the destructor of a thread's key panicked

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The job ended with an internal error.

**Cause.** Sleeping used Rust's handle of the thread, which was already destroyed.

**Fix.** A sleeper waits on a cell of its own, and the main thread is known by a flag that has no destructor.

**Test.** `call_in_a_destructor` in [interference.c](../../tests/programs/interference.c).

**Cost.** None.
