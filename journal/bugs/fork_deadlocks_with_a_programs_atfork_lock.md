# `fork` deadlocked with a thread that made a window under the program's own fork-safe mutex

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** A program guards MPI with a mutex, and has called `pthread_atfork(lock, unlock, unlock)`. One thread forked while the other was in its second `MPI_Win_allocate`. Both hung. The release 8e622f71 ran it right.

**Cause.** [The fix for forked children](child_of_a_left_out_rank_spoils_a_window.md) held the lock of the list of windows across `fork`, and so while the program's handlers waited for their mutex.

**Fix.** Nothing is locked across a fork. Each change of the list is one store, so a child's copy is always whole, and the child frees the lock (`crates/program/src/fork_safe_list.rs`).
Registering the handlers at load was not built: it would miss a program that loads Shoal by `dlopen`.

**Test.** `windows_come_and_go_while_a_fork_waits_for_the_programs_mutex` in `tests/suite/files_and_windows/one_sided_completion.rs`. Its job hangs without the fix.
