# A thread that waited for one lock of `MPI_Win_lock_all` blocked the others

Found by a model that wrote none of the code, testing the real system.

**How it showed.** A put to a free target hung.

**Cause.** One mutex was held across the wait.

**Fix.** Each target has its own attempt, which only threads with that target wait for.

**Test.** `threads_wait_for_locks_apart` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** None.
