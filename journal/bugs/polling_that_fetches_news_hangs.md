# A loop that polled for a lost node hung if what it fetched kept changing

Found by a model that wrote none of the code, testing the fixes to windows and revocation.

**How it showed.** A spin lock by fetch-and-add, whose holder was paused for good, never gave an error.

**Cause.** [Each new value passed for work](idle_members_pause_ends_a_window_job.md), without a limit.

**Fix.** A window fails once a rank has been fetching for 15 s beside a member that is known to be silent.
The error is late, which stays open. Such a lock makes the same calls as a counter of tasks, so an error within 10 s would end those jobs at every pause of that length.

**Test.** `loops_that_fetch_news_pass_for_work_only_for_a_time`, in `crates/engine/src/comm/window/polling.rs`. Three tests there are expected to fail: one for the late error, and two for the needless one.

**Cost.** A pause of over about 23 s fails a window from which others keep fetching, even if none needs the paused rank.

**Why no limit is right.** `while (fetch_and_add(word) != 0)` waits for a holder to clear the word, and `while (fetch_and_add(word) < TASKS)` draws tasks. The two make the same calls and get the same values, and the silent rank may have touched the word in both.
Only the comparison differs, and Shoal cannot see that. Any limit is late for the first, needless for the second, or both.
