# A loop that stores in its own part under a lock is taken for one that polls

Found by a model that wrote none of the code, testing [the fix for loops that poll under locks](polling_loop_that_also_puts_hangs_on_a_paused_rank.md). It is open, and [its test](../../tests/known/storing_in_own_window_is_taken_for_polling) is expected to fail.

**How it shows.** In each step two ranks lock their own parts to store there, and put to each other. A third is paused for 12 s, and the job fails. The release 8e622f71 finishes it.

**Cause.** An epoch on a rank's own part with no access counts as a look.

**Why it stays.** Add one load of a flag under that lock, and the loop waits for the paused rank, with the same calls and the same bytes in memory. That one hung at 8e622f71, which is worse than an error for a real fault.
Comparing the part's bytes at the lock and the unlock was not built. It would spare this loop, but miss the one with the load.
