# A bad link is not found while the rank that needs it computes

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** One rank is 40 s late for a transpose, and its link to rank 0 breaks at 4 s with no way round. The error comes 43.8 s after the fault (simulated). A node that is wholly cut off is found in time.

**Cause.** Since 6c410aa5 only waiting data tests a link. A node's own checks pass if any other node answers.

**Fix.** [Stalled waits test their links](link-unseen-while-its-peer-computes.md). A fault that hits only one of a node's ranks stays open: to test each pair of ranks was tried, and [filled slow links](soundings-filled-slow-links.md).

**Test.** Four in [idle_links.rs](../../crates/sim/tests/sim/links/idle_links.rs) failed before the fix, and one is still expected to.
