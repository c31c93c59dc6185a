# A cycle of locks hung if a rank had an idle thread

Found by the model that wrote [the search for cycles](lock_all_deadlocks_with_ordered_locks.md).

**How it showed.** Two ranks under `MPI_THREAD_MULTIPLE` waited for each other's locks for ever.

**Cause.** Any thread may unlock, so a rank with a second one never counted as stuck. A rank also told of only one wait, whichever thread had it.

**Fix.** A rank notes which thread took each lock, and tells of that thread's wait. It counts as stuck once that has lasted 5 s. If only other threads wait, the taker may be computing, so it has until `SHOAL_DEADLINE`.

**Test.** `a_cycle_of_locks_fails_the_window_though_ranks_have_other_threads`, in `tests/suite/files_and_windows/one_sided_completion.rs`. `a_lock_whose_thread_computes_is_in_no_cycle` guards the other side.

**Cost.** A program that leaves a cycle standing for over 5 s, and then ends it from a thread that did not take the lock, gets the error. Until then it cannot be told from one that hangs.
