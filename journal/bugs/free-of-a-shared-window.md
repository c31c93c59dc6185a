# Freeing a shared window waited for nobody

Found by a model that wrote none of the code, testing the real system.

**How it showed.** A rank left `MPI_Win_free` before another had entered it, and read a stale file.

**Cause.** Shared windows skipped the barrier.

**Fix.** They are freed like the others.

**Test.** `free_of_a_shared_window_waits` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** A barrier. Every member must now free the window, as MPI requires.
