# Threads that polled starved a blocking call

Found by a model that wrote none of the code, testing the real system.

**How it showed.** An allreduce never returned beside many threads in `MPI_Testany`.

**Cause.** The blocked call made way until nobody wanted the lock.

**Fix.** It makes way for at most 0.1 ms, and then queues.

**Test.** `many_pollers` in [interference.c](../../tests/programs/interference.c).

**Cost.** None.
