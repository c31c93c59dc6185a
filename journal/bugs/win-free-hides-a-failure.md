# `MPI_Win_free` succeeded though a member had died

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The target then read a partial sum.

**Cause.** The errors of the last flush and barrier were dropped.

**Fix.** The window is freed, and its handler gets the first error. A rank that has already been given a failure gets the code even under the default handler, since freeing is a step of recovery.

**Test.** `free_without_a_member` in [window_completion.c](../../tests/programs/window_completion.c).

**Cost.** A program that checks the code of freeing a failed window now sees an error.
