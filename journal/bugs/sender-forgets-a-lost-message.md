# A sender that has forgotten a communicator finalizes, though its message is lost

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** A rank sends across a broken link, and frees 70 communicators. Its `MPI_Finalize` succeeds, where docs/recovery.md says that it fails. The receive fails, and so does the receiver's `MPI_Finalize`.

**Cause.** Only a communicator notes that it has given up a peer.

**Still open.** Counting all stuck frames of forgotten communicators [failed jobs whose messages had arrived](finalize-fails-for-a-delivered-message-on-a-freed-comm.md), and was undone. A channel does not say which of its stuck frames are messages.

**Test.** `it_fails_for_the_sender_of_that_message_too` in [finalizing.rs](../../crates/sim/tests/sim/finalizing.rs) is expected to fail.
