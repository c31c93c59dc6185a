# A link's stall and a rank's pause were added up

Found by a model that wrote none of the code.

**How it showed.** An uplink dropped large packets for 5 s. As it healed, a rank paused for 5 s. After 4 s of that, the error said that it had not answered for 7.2 s.

**Cause.** The rank's last report said that it was stuck, and a stopped rank cannot take that back.

**Fix.** Its node's agent does, as soon as any process there sees the link work. If the whole node pauses, the far end does. See [the design](../stalled-machines.md), and [its sequel](../six-seconds.md).

**Test.** `a_stall_that_has_healed_is_not_added_to_a_pause_of_a_rank` in [faults_in_a_row.rs](../../crates/sim/tests/sim/links/faults_in_a_row.rs).

**Cost.** If only that rank's connection was blocked, its error counts from the pause.
