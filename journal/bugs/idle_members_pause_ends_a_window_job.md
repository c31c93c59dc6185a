# The pause of a member that nobody needed ended a job with a window

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** One rank counted in its own part while another, which only computed, was paused for 14 s. The next unlock ended the job.

**Cause.** [The fix for polling loops](polling_a_window_never_hears_of_a_silent_rank.md) took every lock, flush and unlock for a poll.

**Fix.** While a member is silent, the engine hears of each use of the window, and fails it only for a streak in which the rank learns nothing (`crates/engine/src/comm/window/polling.rs`).
Fetches are judged by their results, since a spin lock and a counter of tasks make the same calls. How often a rank calls says nothing either.

**Test.** `a_window_outlasts_the_pause_of_a_member_that_nobody_needs` in `tests/suite/files_and_windows/one_sided_completion.rs`, and the unit tests of `polling.rs`.

**Cost.** During a silence each fetch waits for its result. Shoal cannot see loads and stores, so a rank that works by those alone, between syncs or unlocks, cannot be told from one that polls, and still gets the error.
So does one that keeps fetching the same values. A loop that waits for a silent rank, but fetches something new in each turn, [got none](polling_that_fetches_news_hangs.md).

**The finder's script** resumed the rank a second after the others had entered `MPI_Win_free`, which needs it and rightly fails. With the pause ending at 12 s, it passes with the release 8e622f71 and with this fix, and fails between the two.
