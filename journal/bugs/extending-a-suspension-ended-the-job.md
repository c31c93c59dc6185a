# Asking `suspend-timeouts` for more time ended the job

Case: `extending_a_suspension_ends_the_job`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** With a node's only rank stopped, a second `shoal suspend-timeouts` cancelled the first, and the job failed.

**Cause.** The tool undid its work whenever a node was silent.

**Fix.** It first asks whether a suspension is in force, and then undoes nothing. The question waits in the socket of a stopped node.

**Test.** `a_suspension_can_be_extended_while_whole_nodes_are_stopped`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix.

**Cost.** That node counts the new time from when it wakes, so its suspension ends later than the others'.
