# `MPI_Comm_disconnect` returned with messages unfinished

Case: `disconnect_leaves_message_unfinished`.

**How it showed.** Both ends of a long message freed their requests and disconnected. The call returned with most of the data still to come.

**Cause.** It was a barrier and a free, and a barrier says nothing of point to point.

**Fix.** After the barrier, the ranks add up in rounds whether they have anything unfinished, and how many frames they have sent and
received (`raw/disconnecting.rs`). They stop when nothing is unfinished, or when no frame is under way. Just waiting for a rank's
own requests would have hung a program that leaves a receive posted for which there is no message.

**Test.** The two tests of disconnecting in `tests/suite/messages/requests_at_disconnect.rs`, which failed before the fix.

**Cost.** A sum of 24 bytes after the barrier, and more of them while messages are unfinished. Each point-to-point frame adds one to
a counter at both ends. Not measured.

**Attacked.** A second reader disconnected 60 communicators of 4 ranks on 2 nodes, each with 100 freed sends and receives for each rank, half of them with wildcards. All data arrived.
With a rank killed (4 runs) or paused (2 runs) at a random moment, the others got errors at once or in 7.3 s, and could free the communicator.
