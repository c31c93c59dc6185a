# A member without the communicator answered only an asker that was cut off

All figures are simulated.

**How it showed.** Seed 1000910086579. A broken link failed a split for two members, while two others waited in the new communicator's first call.
A partition then took one of those two away. The other got its error 13.1 s after it had entered, from the silence of the partition.

**Cause.** An agent kept only the first asker of an inquiry about a collective, since a member's answer closes the communicator for all.
But a process that never got the communicator cannot close it, and tells only the asker. The questions of other nodes kept the inquiry alive, and every answer went to the node that was cut off.

**Fix.** The agent keeps one asker from each node that asks.

**Test.** `a_process_is_shown_every_node_that_asks_about_a_collective` in `crates/agent/src/tests/reach.rs`, and the seed in `crates/sim/tests/sim/failures/soak.rs`. Both fail without the fix.

**Cost.** No change of format. In a stalled call, the view changes once more for each neighbour that begins to ask, and lists it.
A process that lacks the communicator answers all those neighbours and not one, within `INQUIRY_RATE`. Time not measured.

**Attacked.** A second reader found nothing that overflows. Only a communicator's neighbouring nodes ask, about 20 of 1,000, and a reply is cut up by node, so no packet grows. Views and reports have no fixed size.
An asker that has stopped or died stays listed while others ask, and so does a node's earlier asker if it changes. They go with the inquiry, and nothing is sent to a dead or suspect node.
Packets do grow, since `INQUIRY_RATE` rises with the nodes that are due. In `when_one_node_lacks_many_scattered_communicators`, 288 of 1,000 nodes ask one about 16 communicators, and the test writes its replies.
That node sends 184 packets a second, and 299 in the first, where it sends 40 at rest. It is sent 328 either way. The inquiries take 821 bytes of its view, and do not change while the stall lasts.
