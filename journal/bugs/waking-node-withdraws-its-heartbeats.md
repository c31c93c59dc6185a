# A node that woke on a slow link withdrew its heartbeats

Found by a model that wrote none of the code.

**How it showed.** A host paused for 4 s, and woke to round trips of 1.2 s. The job ended with "did not answer for 7.2 s".

**Cause.** Three checks had begun before one could pass, so the node took itself for cut off, and took back its heartbeats since the pause.

**Fix.** No heartbeat is taken back. A node says that it has been stuck since its pause only while its checks fail and its pings are answered promptly. See [the design](../stalled-machines.md).

**Test.** `a_node_that_wakes_to_slow_round_trips_gives_no_error` in [faults_in_a_row.rs](../../crates/sim/tests/sim/links/faults_in_a_row.rs).

**Cost.** With slow round trips, a node that passes no data is found up to 0.8 s later, and its pause is not counted.
