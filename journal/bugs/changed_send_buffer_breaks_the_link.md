# A changed send buffer jammed a healthy link

Found by a model that wrote none of the code, testing messages and collectives.

**How it showed.** A rank computed in the buffer of its pending `MPI_Isend` to another node. After 7.5 s the link was called damaged, and other communicators failed too.

**Cause.** A fragment was summed in the program's memory, and written or copied afterwards. After a store in between, it could never arrive.

**Fix.** A message for another node is copied and summed in one pass, and leaves from the copy. Windows did that already. The buffer guard then fails only that receive.
The fragments of a blocking send still leave in place.

Summing the kept frame again before it is resent would be cheaper. But each change would still reset a connection, and be blamed on the link.

**Test.** `a_buffer_that_changes_as_it_leaves_does_not_look_like_a_damaged_link`, in `tests/suite/messages/buffer_guards.rs`.

**Cost.** One more copy of each short message between nodes, and up to two of each fragment of a nonblocking send.
