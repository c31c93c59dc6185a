# `shoal suspend-timeouts` did not reach nodes that had joined

Case: `suspension_misses_nodes_that_joined`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A respawned process reported a stopped rank during a suspension, and the job ended.

**Cause.** The tool knew only the nodes that the job began with.

**Fix.** It reads the join directory. No node is admitted during a suspension, so a newcomer now waits for its end, whatever its own deadline.

**Test.** `a_suspension_reaches_nodes_that_have_joined`, in `tests/suite/diagnosis/debugging.rs`. It was run only with the fix. The newcomer's wait has no test.
