# A loop that worked inside its own epoch was still taken for polling

**Found by** a model that wrote none of the code, testing the fixes of the core.

**How it showed.** `lock; work; store; unlock` on its own part failed when a node that it did not need was paused.

**Cause.** The watch began inside an epoch, so the streak of unlocks ran out one epoch before stores were looked for.

**Fix.** Locking its own part restarts that streak. An epoch with no store still counts as a look.

**Test.** `a_loop_that_stores_is_not_waiting_though_the_watch_begins_inside_its_epoch` in [polling.rs](../../crates/engine/src/comm/window/polling.rs) fails without the fix.

**Cost.** None.
