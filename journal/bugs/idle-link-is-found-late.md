# A bad link is not found while the rank that needs it computes

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** One rank is 40 s late for a transpose, and its link to rank 0 breaks at 4 s with no way round. The error comes 43.8 s after the fault (simulated). A node that is wholly cut off is found in time.

**Cause.** Since 6c410aa5 only waiting data tests a link. A node's own checks pass if any other node answers.

**Still open.** No fix was tried. The probes and soundings that found such links [filled slow ones](soundings-filled-slow-links.md), and went when detours came.

**Test.** Four in [idle_links.rs](../../crates/sim/tests/sim/idle_links.rs) are expected to fail.
