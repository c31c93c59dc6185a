# A partition puts off the error for a link that broke before it

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** A link with no way round breaks, and 3 to 7.75 s later some nodes are cut off. Those that hold no stuck data and can hear nobody who does have their error up to 14.9 s after the first fault (simulated).

**Cause.** Since 6c410aa5 a node says nothing of a stuck link until it gives it up, after 7.5 s. So the others count from the partition.

**Fix.** [Statuses list stuck processes](error-late-after-two-faults.md).

**Test.** Two in [faults_in_a_row.rs](../../crates/sim/tests/sim/links/faults_in_a_row.rs) failed before the fix.
