# A node that was cut off in `MPI_Init` was found after 15 s

Case: `cut_in_start_up_found_late`.

**How it showed.** One of 5 nodes was cut off from the start, but still reached its launcher. The job ended after 15.6 s, and the error did not name that node.

**Cause.** Only three nodes exchange data in start-up. The others are missed by the [check that every agent has been heard](../../crates/shoal/src/init/udp_check.rs), which waited 15 s on node 0 and 20 s elsewhere.
A running job allows a node only 7.2 s of silence, so the longer wait saved no job.

**Fix.** It waits 9 s from the moment at which all processes have started. Node 0 gives up after 7 s if it can name a silent node, so that a job with no UDP at all gets one line.
Time in which the waiting process itself is stopped or starved does not count.

**Test.** `startup::a_node_that_is_cut_off_from_the_start_is_named_in_time`. The case now ends after 7.8 s (emulated).

**Cost.** A job whose UDP begins to pass only after 7 s no longer starts. On three cores 1000x1, 32x32, and 512x1 with 10% loss all still started (emulated, once each).

**Attacked.** A second reader found two faults in the first draft, by reading. A suspension while the links were measured used up the whole wait; at most 4 s of that stage now count. And node 0's lead
over the others, 1 s, was barely more than it takes to end the job. Cuts of nodes 0 and 1, which measure the links, ended the job after 7.9 s.

A third looked for false alarms of this check, and found none (emulated, once each, on a busy machine). These jobs started: 64x1 with 20% loss, 128x1 with 15%, 128x1 with 300 ms of latency and 500 packets a second,
one with a node cut off for the first 5 s, and one that was suspended for 12 s. With 40% loss, 16x1 failed for a broken link while the links were measured, which is not this check.
