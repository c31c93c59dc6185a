# A lossy link was called broken on a crowded machine

Case: the testbed's 200x2 with a tenth of all packets lost, [once](../long-runs.md). Confined to four cores of a busy machine, it failed in 2 runs of 4.

**How it showed.** "The link is broken, and new connections fail too", with no fault. A trace showed round trips of up to 2 s, since the emulated switch was short of a core too,
and ranks that did not run for 1 or 2 s. So the link was slow and lossy at once. One run had its error from a channel, and the other had none from a channel, which leaves the probes.

**Causes, and their mends.**

| Cause | Now |
|---|---|
| Only a link's oldest and newest probes stayed open. Where a round trip is longer than the 400 ms between probes, the newest never counted, and 14 tries were really the few SYNs of one | Up to four stay open, the oldest, and the kernel repeats their SYNs. No more start meanwhile |
| When both ends dial at once, one connection gives way. That counted as a failure, so the first handshake was a stall | It is no failure |
| A spare replaced a connection that had had one round trip. Its successor was then replaced in the same way, by either end | A connection is kept for five round trips, as the spare times them |
| Time in which a process did not run counted as a stall, though it made no tries | Once that is a second, each handshake that has taken over 20 ms gives it back, within the 20 s of a full link |

The third was first timed by the connection's own average. That remembered a queue which had gone, kept a stuck connection for 5 s, and caused an alarm.

**Tests.** `a_slow_link_that_loses_packets_does_not_depend_on_its_first_probe` in control/probes.rs, and [crowded_cores.rs](../../crates/transport/src/channel/tests/crowded_cores.rs).
These are false alarms when both ends send their first frame, and a tenth of all packets are lost (simulated):

| Round trip | Waits for a core | Runs | Before | Without the last mend | Now |
|---|---|--:|--:|--:|--:|
| 0.6 s | Up to 1.5 s | 2,000 | 30 | 8 | 0 |
| 0.6 s | None | 2,000 | 17 | 5 | 5 |
| 1.2 s | None | 1,000 | 427 | 48 | 48 |

**The real case is not fully mended.** On those four cores it now passed in 4 runs of 5 (emulated). Those are too few to show a gain, and the machine's other load varied. With four probes for every link from the start it had passed 2 of 5, and the other three took a node for paused.
The runs that fail carry three times the packets of those that pass. The likely reason is that one thread is the switch of all 200 nodes: once a stalled call has every link probed and answers take seconds, the repeats keep it full.
So a node with 48 probes open keeps only two a link for the first 3 s, which is fewer SYNs than before the mend. That was not enough.

**Cost.** A link that drops only large packets, and whose round trip is over 20 ms, is reported later by as long as the sender waits for a core. With a round trip of 0.2 s and waits of up to 0.8 s that is
after 12.5 to 19 s, where it was at most 9.9 s (simulated). An error with no fault is the worse. A cut, a blocked port and a size limit on a fast link are reported as before.
A link that does not answer holds four descriptors and not two, unless 310 are open. Linux before 6.5 repeats a SYN less often, so there a link gets about 12 tries and not 16 (calculated).

**Still open.** The table's last two rows. The kernel doubles its wait at each loss, and a new connection takes three round trips, so a few losses in a row outlast the 7.5 s.
Keeping connections for longer than five round trips helped at 1.2 s and hurt at 0.6 s. [Excusing handshakes](deep-queues.md) puts off the report of a size limit on every long link.
Both this and the cost have a test that is expected to fail.
