# A delivered send failed, since its receiver's farewell overtook its receipt

Cases: `delivered_send_fails_when_its_receiver_leaves`.

**Found by** a model that wrote none of the code, testing messages.

**How it showed.** A receiver took four long messages and freed the communicator. The sender's wait failed: "finalized or freed the group without taking part".

**Cause.** The receipt took the bulk lane, and the farewell the small one. Farewells, answers to a cancellation and proofs of a deadlock all rely on coming behind what their author has sent. Nothing stated that, and the simulator's lanes had the same delay.

**Fix.** The receipt takes the small lane. [The order](../../crates/engine/src/p2p/mod.rs) is stated, and `Frame::may_be_overtaken` lists the frames that may take the other lane, which an assertion holds on every send of a debug build.
On the bulk lane the receipt had also carried the transport's acknowledgement, which spares the sender a copy. The sender now tells its own transport that those fragments have arrived.
Sending it on both lanes was not built: the small one would have come first, and forced the copy.

**Test.** The simulator can delay either lane. `long_messages_that_are_received_end_as_sent_though_either_end_leaves_at_once` fails with the receipt on the bulk lane. `every_promise_holds_while_one_lane_overtakes_the_other` runs 300 seeds of faults so, and found nothing more.

**Cost.** The fragments' own acknowledgement no longer rides on the receipt. Not timed by itself.
