# A stall of 6 s ended a large job

Found by a model that wrote none of the code, on 512 real nodes, and then in the simulator.

**How it showed.** A node "did not answer for 7.2 s", though it had been away for less. Whether the real run had this cause is not known.

**Cause.** A heartbeat takes over a second to cross 512 nodes, and that time counted twice. The first heartbeat after a stall reached some nodes too late. And a node that was cut off held heartbeats that were already that old.

**Fix.** The end of a long silence is pushed, and nodes that fall silent together count from the latest heartbeat of any. See [the design](../six-seconds.md).

**Test.** [stalls.rs](../../crates/agent/src/tests/stalls.rs), and `a_rack_of_a_busy_job_outlives_a_cut_of_six_seconds`.

**Cost.** A new kind of control packet: one to each neighbour when a silence of over 5 s ends. A node that is lost just before a partition is found up to 1.8 s later.
