# A run that was resumed twice left its first checkpoint

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** The next forecast resumed it, and gave the last one's result.

**Cause.** Only the second job's record said that the first was outdated, and the third job removed just the second.

**Fix.** The chain of origins is removed, the oldest first.

**Test.** `a_run_that_was_resumed_twice_leaves_no_checkpoint` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).
