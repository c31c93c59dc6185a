# A shared window trusted a left-out rank, and starved a writer

Cases: `left_out_rank_overwrites_shared_window`, `window_lock_starves_the_writer`.

**How it showed.**
1. A rank that the others had left out woke and stored into their window. They read its value after syncs that all succeeded.
2. A rank never got an exclusive lock while 31 others kept taking shared ones.

**Cause.**
1. A sync was only a memory fence, and a lock failed only if it had to wait.
2. A waiter left no trace, so it needed an instant at which nobody held the lock. One writer that kept coming starved others likewise.

**Fix.**
1. Every sync, flush, lock, unlock and fence takes in the latest view, and fails if a member has failed.
2. A lock shows the ticket of its oldest waiter, to which others give way in spells that double (`raw/window/locks.rs`). Giving way for
   good would deadlock two readers of which one waits for the other to get its lock, and those have always worked.

**Test.** In `tests/suite/files_and_windows/shared_windows.rs`: `nobody_gets_a_lock_or_a_sync_once_a_member_has_been_left_out`, and the two about starving. All
failed before the fix. The first replaces a test that expected the survivors' locks to succeed.

**Cost.** A window cannot be used once a member has died, even for locks that the dead rank never held. A sync now makes a pass of the
engine. A lock under long contention is idle for up to a millisecond at each hand-over.

**Attacked.** A second reader mixed nested shared and exclusive locks and `MPI_Win_lock_all` on 8 ranks that left at different times, and found no overlap, hang or false alarm.
Two costs were measured, once, on a busy machine. `MPI_Win_sync` takes 90 ns, where it took 9. A reader that came 3.3 s after a writer had begun to wait was kept out for 3.1 s.
The replaced test was confirmed: the old one expected a success that promise 3 forbids, and the new one asks all that it did of the left-out rank.
