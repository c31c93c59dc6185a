# A repeated `_from_group` call succeeded for some members only, long after the fault

Found by a model that wrote none of the code, testing calls that make communicators. It was seen twice, and then reproduced in simulation.

**How it showed** (simulated). Ranks repeated their calls through a pause or a cut. Those that had fallen behind then made up to 157 communicators that the others never had, each of which failed at its first use. That took up to 190 s after the fault had ended.

**Cause.** A member reports up the tree as it enters. Its report stayed there when it gave up, and passed for a member in the call.

**Fix.** The query that a member sends as it gives up retracts its report, and whoever reads that later fails for the same cause (`crates/engine/src/engine/create/retractions.rs`).
A report that is read before its retraction arrives can still give a success for some only, as the promises allow for a fault inside a call.

**Test.** `calls_that_are_repeated_through_a_fault_succeed_together_soon_after_it` and the one after it, in `crates/sim/tests/sim/create/after_recovery.rs`.

**Cost.** One more field in a query.
