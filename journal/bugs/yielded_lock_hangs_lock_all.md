# Locks taken hand over hand hung beside `MPI_Win_lock_all`

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** A rank under `MPI_Win_lock_all` [yielded](lock_all_deadlocks_with_ordered_locks.md) a neighbour's lock. Its taker went on to wait for that rank's own lock, and both hung.

**Cause.** Only a wait for another node looked for cycles, and both of these were inside one.

**Fix.** Every long wait for a lock looks, so the window fails with the error for a cycle. Neither can go on: MPI lets the first rank load from its own part as soon as its call has returned, so that lock cannot be yielded.

**Test.** `a_cycle_of_locks_inside_a_node_fails_the_window`, in `tests/suite/files_and_windows/one_sided_completion.rs`.

**Cost.** A wait of over 40 ms inside a node sends its holder a few questions, and then one a second.
