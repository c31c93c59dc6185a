# Accesses fail while an exit handler is yet to free their window

Found in [the review of one-sided calls](../one-sided.md). It is open, and [its test](../../tests/known/window_freed_at_exit_fails_accesses) is expected to fail. The release 8e622f71 fails it too.

**How it shows.** A rank leaves `MPI_Win_free` of a window from `MPI_Win_create` to an exit handler. Another rank's get then fails, though MPI allows it.

**Cause.** From the start of an exit, Shoal keeps off the program's memory, which any handler may free.

**Tried.** A prototype held all accesses back until the handlers' first MPI call, and served them if that was `MPI_Win_free`. All results are measured.

| The handler | Today | With the prototype |
|---|---|---|
| Frees the window first, as in the test | An error | Right |
| Sends a message, and then frees the window | An error | An error |
| Frees the window's memory, allocates a table, and then frees the window | An error | A put lands in the table, and all calls succeed: 3 runs of 3 |

The last program breaks MPI's rule, but only by the order of its clean-up, and C++ leaves that open for static objects of different files. Comparing the window with its bytes at the exit would not help, since they were the same.
So the prototype mends only some valid programs, and turns an error into damaged memory. It was dropped. [Two other ways](../one-sided.md), a copy of the window and serving it after any call, give wrong data.
