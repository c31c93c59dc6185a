# `MPI_Finalize` waited twice for one pause

Case: `finalize_is_late_after_a_pause`.

**How it showed.** A rank stopped while the others finalized. Most returned after 7 s, but some after 14.

**Cause.** Only a node's own heartbeat could say that its last working process had been silent for long enough. The node's other ranks saw that first and left, so
nobody was there to hand out the heartbeat. The other nodes then waited for the silence of the whole node.

**Fix.** Every node already knows from the statuses who is silent and who is finalizing. It now takes a node for idle if all its processes are one or the other, or have failed.

**Test.** `a_pause_holds_up_finalizing_only_once_though_its_node_is_the_first_to_leave` in `crates/sim/tests/sim/messages/freed_receives.rs`, which failed before the fix.

**Cost.** No change of protocol. While a node that is at work has a status, each view works out the silent set once more. Time not measured.

**Attacked.** By reading only. A status lists a process as finalizing only once it has drained its requests, and lists no idle spare. So the new rule cannot end a job under a rank that still has work.
