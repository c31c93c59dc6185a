# Long messages crashed ranks on a node of over 65

Cases: `long_messages_crash_a_node_of_over_65_ranks`.

**Found by** a model that wrote none of the code, testing full nodes.

**How it showed.** A sender panicked in `shm/ring.rs`: "attempt to subtract with overflow".

**Cause.** A sender that only asks whether a shared ring has ample room reads its position without the lock. If the reader passed that before the sender read how much was released, the difference was negative.

**Fix.** One function compares the two, with no difference, for all four places that asked. We read the other subtractions in `shm/`: none is of two shared words.

**Test.** `a_sender_that_looks_at_a_position_which_the_reader_has_passed_finds_room`, under loom. It panics in the same way without the fix.

**Cost.** None.
