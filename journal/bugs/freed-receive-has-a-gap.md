# A receive that an exit handler freed had a gap in its data

Found by [the audit](../../tests/audit/README.md), with seed 19102 on a crowded machine. 8e622f71 has it too.

**How it showed.** A rank exited with a long receive from another node pending. Its handler freed the request while the message was arriving, and disconnected the communicator.
One fragment's part of the buffer was never written, and every call succeeded: 5 runs of 5, once that moment was staged.

**Cause.** An exit [moves a receive onto a copy](exit-moves-requests-onto-copies.md), and freeing it moves it back. But the transport still held a place in the copy for the next fragment, and read it there.

**Fix.** [Moving it back](../../crates/engine/src/engine/finalize/parting.rs) first takes that place from the transport, as the move onto the copy does. Nothing else replaces a receive's memory.

**Test.** `so_does_one_that_is_freed_while_its_message_arrives` in [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs). Its program found the gap without the fix.

**Cost.** None.
