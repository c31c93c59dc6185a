# A rank that woke just after its node was taken for paused

**How it showed.** In the audit's seed 77 the whole job was suspended for 11.5 s, on a crowded machine. Node 0 stopped first, and rank 1 was its last to wake, by 4 ms. Within 0.1 s node 5 called that rank silent for 7.2 s.

**Cause,** inferred from that record and then simulated. A node that wakes lists such a process with `WAKING_SILENCE`, 4.3 s, and the others count on by the age of its heartbeat. One that crossed their own suspension
seems as old as the last one from before it, and `LONGEST_GAP` adds 1.5 s. So a node that had been unheard for about a second makes up the 7.2.

**Test.** `nor_if_that_node_was_also_the_first_to_stop`, in [suspensions.rs](../../crates/agent/src/tests/suspensions.rs). Where the node stops 0.6 s before the others, none of 200 seeds fails. At 0.9 s one does, and at 1.3 s 187 do (simulated).

**Fix.** For 2 s after it has woken, a node does not count on from a heartbeat that seems older than its waking (`Membership::silent`). The test fails without that, and passes with it.

**Cost.** If a process pauses and then its node falls silent, a node that was itself suspended meanwhile may notice up to 2 s after it wakes, and not at once.

**Attacked.** Jobs of 2 to 20 nodes were suspended for 2 to 15 s, with one node up to 2 s early and all waking within 2 s. Nobody was blamed in 1,500 runs (simulated).
But the fix also doubted heartbeats that had arrived before the suspension, whose age is certain. So after a pause of 2 s, a node noticed a stopped process on a frozen node 11.3 s after it had stopped.
Now only one that arrives after the suspension is doubted (`but_a_pause_does_not_put_off_what_was_heard_before_it`, which failed before). The latest of 750 such runs then took 10.1 s from the first fault, and 3.5 s from the second.

That let a second suspension [blame a healthy process](taking-turns.md). The doubt is now a grace of 2 s, and covers the heartbeats of the first 3 s after a pause.
