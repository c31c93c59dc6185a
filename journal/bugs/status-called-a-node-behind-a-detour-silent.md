# `shoal status` called a working node "stopped, dead or cut off"

Case: `status_calls_a_node_behind_a_detour_silent`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The job went round a cut link. On one end of it, the verdict blamed the other.

**Cause.** The tool reaches each agent only directly.

**Fix.** It asks a node that answers whether that has heard the silent one in the last 2 s. If so, it says that the node cannot be asked from this machine. `shoal suspend-timeouts` must still be run on another.

**Test.** `test_status_does_not_blame_a_host_that_only_it_cannot_reach`, in `tests/network/test_losses.py`. It repeats the case, and was run only with the fix.
