# `MPI_Win_lock_all` deadlocked with locks taken in rank order

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** One rank locked ranks 0 and 1 exclusively, in that order. Another, on rank 1's node, read both under `MPI_Win_lock_all`. The job hung, with no fault.

**Cause.** `MPI_Win_lock_all` held its own node's locks while it waited for another node's.

**Fix.** A rank that waits for another node follows the chain of holders, by asking each what it waits for (`cycles.rs`). If that leads back to itself, it gives up the locks of its node that it has not used, and takes each again at its first access.
If it has used the lock that the other needs, or that is its own, neither can go on. Three walks in a row prove such a cycle, and the window fails with an error that says what to do.

Taking every lock at once, or a count for the whole window, would have no cycle. But both make a rank wait for locks that it never uses, and the manual promises that it does not.
Programs that rely on that would hang, such as `threads_wait_for_locks_apart`.

**Test.** `locking_all_gives_way_to_locks_that_are_taken_in_order` and `a_cycle_of_locks_that_nobody_can_leave_fails_the_window`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** Each cycle takes 40 ms to undo. A cycle through a rank that has other threads which may call MPI is never certain, so it [still hung](lock_cycle_hangs_with_threads.md).
