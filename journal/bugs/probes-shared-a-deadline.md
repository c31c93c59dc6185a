# Threads that probed one source shared a deadline

Found by a model that wrote none of the code, by reading.

**How it showed** (simulated). Under `SHOAL_MESSAGE_DEADLINE`, a blocking probe never failed while another kept finding messages of the same source. By reading, one that began late also failed early.

**Cause.** A probe's wait was known only by its communicator and source.

**Fix.** A blocking probe is also known by its tag. Two with the same tag wait for the same message, and still share one.

**Test.** `probes_for_different_tags_have_their_own_deadlines`, in `crates/sim/tests/sim/messages/deadlines.rs`.
