# A sender that had forgotten a communicator finalized, though its message was lost

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it showed.** A rank sent across a broken link, and freed 70 communicators. Its `MPI_Finalize` succeeded, where docs/recovery.md says that it fails. Only the receiver's failed.

**Cause.** Only a communicator noted that it had given up a peer.

**Fix.** A communicator that is forgotten leaves behind the peers that it sent messages to. If frames of a forgotten communicator are stuck on a broken link to one of those, that peer is given up. A silence does not count, as it would not have before the communicator was forgotten.
An earlier attempt counted all stuck frames, and [failed jobs whose messages had arrived](finalize-fails-for-a-delivered-message-on-a-freed-comm.md).

**Test.** `a_message_that_is_stuck_fails_it_though_its_communicator_is_forgotten` in [finalizing.rs](../../crates/sim/tests/sim/failures/finalizing.rs). Its check of the sender was an expected failure.

**Cost.** A walk over the channels of each communicator that had messages, as it is forgotten. Not measured.
