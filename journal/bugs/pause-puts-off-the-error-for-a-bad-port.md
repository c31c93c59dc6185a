# A pause put off the error for a node that loses large packets

Found by a model that wrote none of the code, testing the simulator's failing seeds. Case: `pause_puts_off_the_error_for_a_bad_port`.

**How it showed.** A node began to lose large packets, and was paused for 6 s. The others had their error after 12 to 14 s.

**Cause.** On waking it sent heartbeats until three checks had failed, and those began its silence anew.

**Fix.** A node that finds itself cut off within 2.5 s of a suspension says so in its status. The others then count its silence from before the pause. Holding heartbeats back instead would let pauses of a healthy node add up to a silence.

**Test.** `a_pause_does_not_put_off_the_error_for_a_node_that_loses_large_packets` in [soak.rs](../../crates/sim/tests/sim/failures/soak.rs).

**Cost.** A status has one more byte.
