# Nobody confirmed a crash while the rest of its node was stopped

Case: unconfirmed_crash_stops_survivors.

**How it showed.** Only killed ranks were missing from a group, but its survivors were told that they were cut off from the majority.

**Cause.** The keeper spoke for a node only once all its processes had ended. While the others were stopped, nobody ran the agent.

**Fix.** The keeper also runs it when a process has ended, no other has beaten for a second, and the neighbours have not been told. Those turns make no heartbeat.
The simulator's launcher does the same, and its oracle no longer excuses this.

**Test.** `the_launcher_confirms_a_crash_on_a_node_whose_other_ranks_are_stopped` in `tests/suite/failures/cut_off_ranks.rs`, and every seed of the soak.

**Cost.** The keeper reads its nodes' beats five times a second. Not measured.

**Attacked.** A second reader found that the launcher's turn [hid a long stop from the node itself](woken-without-doubt.md). The oracle that lost its excuse is only stricter.
