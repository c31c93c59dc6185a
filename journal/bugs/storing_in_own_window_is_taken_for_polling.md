# A loop that stored in its own part under a lock was taken for one that polls

Found by a model that wrote none of the code, testing [the fix for loops that poll under locks](polling_loop_that_also_puts_hangs_on_a_paused_rank.md).

**How it showed.** In each step two ranks locked their own parts to store there, and put to each other. A third was paused for 12 s, and the job failed. The release 8e622f71 finishes it.

**Cause.** Any epoch on a rank's own part with no access counted as a look.

**Fix.** In an epoch that would fail the window, the rank [compares its part](../../crates/shoal/src/raw/window/own_stores.rs) at the lock and at the unlock. A change counts as a put does.

**Test.** `so_it_does_if_the_others_lock_their_own_parts_to_store_there` and the next, in `tests/suite/files_and_windows/one_sided_completion.rs`. Their jobs fail without the fix.

**Cost.** Two checksums of the part for each epoch, only where the window used to fail. Such a loop still fails after about 68 s, as one of puts does.
A loop that changes its part and polls a flag in the very same epoch now has its error that late too. It makes the same calls and leaves the same bytes, and at 8e622f71 it hung.

**What stays.** An epoch that only loads, or stores what was there, cannot be told from one that polls. A part of over 256 MiB is not compared, since that would slow each epoch and fill its untouched pages.
`a_loop_that_puts_and_works_on_what_it_loads_is_not_waiting`, in `crates/engine/src/comm/window/polling.rs`, is expected to fail.
