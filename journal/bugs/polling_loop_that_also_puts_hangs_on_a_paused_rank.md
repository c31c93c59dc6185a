# A loop that polled its own flag under a lock hung if it also put

Found by a model that wrote none of the code, testing windows.

**How it showed.** Two ranks put their values to each other in each turn, and then read their own flags between a lock and an unlock. The rank that would set those was paused for good, and no error came. The release 8e622f71 hangs too.

**Cause.** [Any put passed for work](idle_members_pause_ends_a_window_job.md), without a limit.

**Fix.** An epoch on the rank's own part that has no access counts as a look, like `MPI_Win_sync`. A loop that only puts and flushes may be loading a flag too, which Shoal cannot see. It now fails once it has gone on for 60 s beside a member that is known to be silent.

**Test.** `so_does_polling_under_locks_between_other_accesses` in `tests/suite/files_and_windows/one_sided_completion.rs`, whose job fails without the fix, and the unit tests of `crates/engine/src/comm/window/polling.rs`.

**Cost.** A pause of over about 68 s fails a window to which others keep putting under locks, even if none needs the paused rank. One of over 9 s does so if they also lock their own parts [without changing them](storing_in_own_window_is_taken_for_polling.md).
