# A member without the communicator answered only an asker that was cut off

All figures are simulated.

**How it showed.** Seed 1000910086579. A broken link failed a split for two members, while two others waited in the new communicator's first call.
A partition then took one of those two away. The other got its error 13.1 s after it had entered, from the silence of the partition.

**Cause.** An agent kept only the first asker of an inquiry about a collective, since a member's answer closes the communicator for all.
But a process that never got the communicator cannot close it, and tells only the asker. The questions of other nodes kept the inquiry alive, and every answer went to the node that was cut off.

**Fix.** The agent keeps one asker from each node that asks.

**Test.** `a_process_is_shown_every_node_that_asks_about_a_collective` in `crates/engine/src/agent/tests/reach.rs`, and the seed in `crates/sim/tests/faults.rs`. Both fail without the fix.

**Cost.** No change of format. In a stalled call, the view changes once more for each neighbour that begins to ask, and lists it.
A process that lacks the communicator answers all those neighbours and not one, within `INQUIRY_RATE`. Time not measured.
