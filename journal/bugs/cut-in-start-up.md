# A node that was cut off in `MPI_Init` was found after 15 s

Case: `cut_in_start_up_found_late`.

**How it showed.** One of 5 nodes was cut off from the start, but still reached its launcher. The job ended after 15.6 s, and the error did not name that node.

**Cause.** Only three nodes exchange data in start-up. The others are missed by the [check that every agent has been heard](../../crates/shoal/src/startup/udp_check.rs), which waited 15 s on node 0 and 20 s elsewhere.
A running job allows a node only 7.2 s of silence, so the longer wait saved no job.

**Fix.** It waits 8 s and 9 s, from the moment at which all processes have started, and names a silent node. Time in which the waiting process itself is stopped or starved does not count.

**Test.** `startup::a_node_that_is_cut_off_from_the_start_is_named_in_time`, which failed before. The case now ends after 8.6 s (emulated).

**Cost.** A job whose UDP begins to pass only after 8 s no longer starts. CROWD
