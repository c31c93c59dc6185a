# Probes and inquiries had fixed rates, so a process with many waits had its errors late

Cases: what `halo_cut_link_found_late`, `idle_receives_put_error_off` and `stalled_communicators_put_error_off` still showed in large jobs.

**How it showed.** All in simulated time, each after more than 10 s:

- A cut link of a collective on 512 nodes with four interfaces, or of receives from 999 nodes.
- The 299 links of a node whose own interface was cut, since their repeats shared one rate.
- A peer that had freed the communicator, if the node waited for 256 others, if its inquiries to one node filled several packets, or if the process had receives on 500 communicators.
- A member that had freed the communicator of a barrier and was computing, if it was in none of 400 others that were stalled.

**Cause.** A node made at most 250 probes and asked 20 nodes a second, with one packet each. A process asked about the messages of 16 communicators at a time.
It asked about further collectives by the channels, but a process that computes reads those only while an agent's inquiry names it.

**Fix.** Both rates grow so that a round takes two seconds, and repeats of probes come on top. A node gets up to four packets, which hold all that another's ranks report.
What a process has beyond that goes [by the channels](../../crates/engine/src/engine/stalls/overflow.rs), once, and stands until it is taken back.
One inquiry by the agents names all who have such mail. That replaces the separate question about collectives, and the turns.

**Test.** [reach.rs](../../crates/agent/src/tests/reach.rs), and two tests in [many_stalls.rs](../../crates/sim/tests/sim/failures/many_stalls.rs). They failed before.

**Cost.** One more kind of frame, and one more topic of inquiries. The overflow can open connections to peers that never send.
Packets a second at the one node of 1,000 that all others wait for, in its busiest 5 s (simulated):

| | Before | After |
|---|--:|--:|
| On one interface | 691 | 829 |
| When it has lost power | Under 500 | 638 |
| On four interfaces together | 945 | 3,437 |

The first two grew because the first inquiry leaves sooner, and the last because each interface is now probed as often as a single one.
[Packets on the wire](../control-packets.md) has the measured figures.

**Attacked.** A second reader stalled 100 communicators on 20 nodes of 4, and had 127 nodes wait for one, in the simulator, on lossy, narrow, shallow and long links. The traffic stayed level through 25 s,
no agent passed 150 packets a second, and nobody had an error. The one false alarm, on 500 kbit/s, came from [the soundings](soundings-filled-slow-links.md).
