# Links were probed too seldom in a large job

Cases: `halo_cut_link_found_late`, `transpose_cut_link_found_late`.

**How it showed.** On 512 nodes, a cut link that carried no data yet was found after 12 to 19 s.

**Cause.** The period of a link's probes grew with the job, to keep to 200 control packets a second.

**Fix.** The period is at most 2.5 s for up to 1,000 nodes times interfaces, and a node's rate of probes grows from 50 to 250 a second with the links that it must test.
Where the period was cut, the first repeats are slow and the later ones quick. So a node that has lost power is a suspect before hundreds of others repeat their probes at it.
A broken link still takes 14 tries and 6.5 s. Nothing changes for a node with up to 100 links in a job of up to 100 nodes times interfaces.

**Test.** The two tests of cut links in `crates/agent/src/tests/delays.rs`. Both failed before.

**Cost.** The budget grows, only while a call is stalled. A stalled collective makes each node send and get about 205 packets of probes a second on 512 nodes, and 400 on 1,000.
They were about 40. Those figures are calculated, and were not measured on the wire. In virtual time, `tests/budget.rs` holds each of 1,000 agents to 750 packets a second,
and to 1,000 on four interfaces, where it was 200. With no stall it is still 200. The simulator's oracle allows 5/8 of a packet a second for each node beyond 100 during a stall.
A node that is cut off from all others holds a socket or two for each link that it probes, which is more than before.

Measured once afterwards, with real processes on 512 emulated nodes: 8.1 s in the transpose and 6.7 s in the halo exchange. On 128 nodes with four interfaces it was 9.1 s.

**Attacked.** A second reader measured the peaks in simulated time, and [tabled them](../../docs/design/failures.md#200-packets-a-second). The raised limits were looser than the old:
they covered every node, where only the awaited one needs them, and the test on four interfaces ended before its peak. They are now 500, 510, 700 and 950, and 200 for those that wait for a message.
The simulator's oracle now allows 2/3 of a packet for each node beyond 256. ([The 510 and the 256 have since become 770 and 160](news-took-six-hops.md).)
One peak had been missed. If a node that 1,000 wait for answers no probe, each of them needs its 14 tries at once, and it is sent 3,621 packets a second until the waits fail. A test now holds that too.

Probing does not feed on itself. Among 512 nodes, the awaited one dropped probes at random whenever it was sent more than a limit of 200 to 800 packets a second, in some runs after answering none for 3 or 4 s.
Its traffic stayed under 600 a second, and no link was called broken. Heartbeats were not dropped in that trial.
