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
| Time in which a process did not run counted as a stall, though it made no tries | Once that is a second, each handshake that has taken over 100 ms gives it back, within the 20 s of a full link |

The third was first timed by the connection's own average. That remembered a queue which had gone, kept a stuck connection for 5 s, and caused an alarm.

**Tests.** `a_slow_link_that_loses_packets_does_not_depend_on_its_first_probe` in control/probes.rs, and [crowded_cores.rs](../../crates/transport/src/channel/tests/crowded_cores.rs).
These are false alarms when both ends send their first frame, and a tenth of all packets are lost (simulated):

| Round trip | Waits for a core | Runs | Before | Without the last mend | Now |
|---|---|--:|--:|--:|--:|
| 0.6 s | Up to 1.5 s | 2,000 | 30 | 8 | 0 |
| 0.6 s | None | 2,000 | 17 | 5 | 4 |
| 1.2 s | None | 1,000 | 427 | 48 | 177, see below |

**The real case is not fully mended.** On those four cores it now passed in 4 runs of 5 (emulated). Those are too few to show a gain, and the machine's other load varied. With four probes for every link from the start it had passed 2 of 5, and the other three took a node for paused.
The runs that fail carry three times the packets of those that pass. The likely reason is that one thread is the switch of all 200 nodes: once a stalled call has every link probed and answers take seconds, the repeats keep it full.
So a node with 48 probes open keeps only two a link for the first 3 s, which is fewer SYNs than before the mend. That was not enough.

**Two bugs that the mends caused.** Each mend of the channels was switched off in turn, under cuts, size limits, flows that end after so many bytes, damage, dead flows and resets,
with round trips from 2 ms to 2 s, and with and without waits for a core. All figures are simulated.

| Bug | Before the mends | With them | Now |
|---|--:|--:|--:|
| A size limit is reported late. Round trip 0.2 s, waits of up to 0.6 s, worst of 12 runs | 9.0 s | 14.3 s | 9.0 s |
| One flow dies while it is young, and the link is called broken. Round trips of 1 and 1.2 s, 120 runs | 0 | 36 | 0 |

The first also put off the reports of damage and of flows that end after 3 kB. Now waits are excused only while at most 512 bytes are to be sent, and none were damaged.
So the table's first row holds for short frames. With frames of 8 kB it has 8 false alarms.
Excusing waits only after a handshake had lost a packet was tried too. It left 5 false alarms with short frames, and did not help with round trips over 1 s, where every SYN is repeated.

For the second, the last spare that can still be in time replaces a connection of any age, if five round trips take over 2.4 s. That gives back a third of the gain in the lossy table's last row.
But it leaves neither case worse than at first, and a single dead flow must not be an error. Keeping a connection for three or four round trips, for at most 3 s, or only if it had replaced another, each left more dead flows unrepaired.

**Cost.** A link that passes handshakes but not even 512 bytes after them, and whose round trip is over 100 ms, is reported later by as long as the sender waits for a core. With a round trip of 0.2 s and waits of up to 0.6 s that is
after up to 15 s, where it was 9.1 s (simulated). That fault is rare, and an error with no fault is the worse. Cuts are reported as before.
The bound was first 20 ms. But with round trips of 22 to 100 ms, 50,000 lossy runs had no false alarm without the excuse, while at 200 and 300 ms there were 2 and 3 in 10,000.
So it was raised, and at 30 and 100 ms the late reports went from 100 in 100 to none (simulated). The test is `nor_that_of_a_slow_link_that_passes_only_handshakes`.
Links that answer no probe are sent more SYNs. The peak over 5 s rose from 90 a second to 131 for 40 such links, and from 161 to 210 for 75. It is much the same for 16, 150 and 300 (measured against a full listener).
A link that does not answer holds four descriptors and not two, unless 310 are open. Linux before 6.5 repeats a SYN less often, so there a link gets about 12 tries and not 16 (calculated).

**Still open.** The table's last two rows. The kernel doubles its wait at each loss, and a new connection takes three round trips, so a few losses in a row outlast the 7.5 s.
Keeping connections for longer than five round trips helped at 1.2 s and hurt at 0.6 s. [Excusing handshakes](deep-queues.md) puts off the report of a size limit on every long link.
Both this and the cost have a test that is expected to fail.

Waits for a core put off some reports before these mends too, and still do by as much. With waits of up to 0.6 s at both ends, 400 runs each, damage took over 10 s in 23 runs and at most 19.1 s,
a size limit in up to 3 and at most 10.7 s, and a cut at most 8.6 s (simulated). With waits of up to 1.5 s, size limits took up to 28 s and damage up to 52. The case of damage has a test that is expected to fail.
Its cause is that a hello which lies unread for a second passes for a pause, and clears the stall. We tried bringing that stall back when the connection fails or is answered. All 400 then took at most 9.1 s.
But on a link that damages a tenth of its packets, with waits of up to 1.5 s, the false alarms went from 0 to 8 in 2,000, and with a fifth from 9 to 105. Doing so only after 3 to 6 failures left both more alarms and some late reports, so it was not kept.

**Cuts that go one way** were tried with round trips from 2 ms to 2 s, with and without waits of up to 0.6 s for a core, 120 runs each (simulated). An idle connection's was always reported within 8.6 s.
If the dialler falls mute amid a first handshake, it took up to 9.4 s with round trips of up to 0.2 s, 10.8 s with 0.6 s and 11.9 s with 2 s. With the waits it took up to 13.5 s, and over 10 s from 30 ms on. All that is as before these mends.
These runs had no agents, whose own probes may find such a cut sooner.

The cause was that the peer's process acknowledges a frame a second or more after its kernel has taken it, and that cleared the stall of the frames behind. Now up to 2 s of that stall count after all, unless a dial opens or more bytes arrive.
Without waits, every run takes under 10 s. With them, 4 or 5 of 120 are still late at round trips of 1.2 and 2 s, by up to 1.6 s, and have a test that is expected to fail.
The tests of the mend are `a_cut_that_goes_one_way_is_reported_in_time_amid_a_handshake` and `a_late_acknowledgement_does_not_put_off_the_report_of_such_a_cut`. It costs a system call when a silent connection is acknowledged.
In 4,000 exchanges with a tenth of all packets lost, the false alarms were 3 before and 2 after at a round trip of 0.6 s, and 344 and 346 at 1.2 s. Counting the whole stall made that 378, and counting it whether or not a dial opens 384.

A cut of 2 s amid a first handshake can be reported though it heals. With a round trip of 1.2 s that happened in 147 runs of 360 before the mends, 55 with them, and 86 now. With 0.6 s or less it happened in none now.

**Attacked** by somebody else, with the same seeds before and after the last two mends (all simulated).

| | Runs | Before | After |
|---|--:|--:|--:|
| False alarms as frames stream with a tenth lost, with and without damage and waits for a core, at round trips of up to 0.9 s | 9,000 | 43 | 43 |
| Alarms for a dead flow, a pause, or an outage of 2 to 5 s just behind a frame, at up to 1.2 s | 11,200 | 670 | 668 |
| Late reports of six kinds of fault amid traffic, at up to 0.6 s | 4,800 | 586 | 519 |
| False alarms in first exchanges at 60 ms with a tenth lost, and waits of up to 0.6 to 3 s | 240,000 | 0 | 4 |
| The same with a fifth lost | 36,000 | 0 | 15 |

So counting a stall behind a late acknowledgement did no harm that we could find, but the bound of 100 ms had traded a late report for a rare false alarm. All four had waits that could pass a second.
The bound is therefore 20 ms again once a wait in the stall has lasted a second. The last two rows are then 0 and 2, and the test is `nor_is_a_quicker_one_by_waits_of_over_a_second`, which failed before.
With such waits, a link that passes only handshakes is as late as it was at first, which has a test that is expected to fail. With waits of up to 0.6 s it is reported as with the higher bound.

**Attacked** again, on that return to 20 ms, with the same seeds with and without it: twelve kinds of weather and fault, round trips of up to 0.6 s, and waits of up to 3 s (simulated).
Only round trips of 30 and 90 ms differed, and the reports of cuts and of large packets that are dropped did not.

| At those round trips | Runs | Without | With |
|---|--:|--:|--:|
| False alarms in [resets about once a second](storms-of-resets.md) | 11,200 | 828 | 561 |
| False alarms from losses, some damage or a dead flow | 33,600 | 11 | 8 |
| Late reports of a link that passes 100 bytes a packet, with waits of up to 0.6 s and one pause of 2 s | 160 | 27, worst 12.2 s | 120, worst 17.0 s |
| The same for damage | 160 | 98, worst 19.7 s | 124, worst 27.4 s |

So one pause is enough to have all the short waits after it excused. The last row is a cost that had not been seen: a dialler whose hello is damaged sees only a reset, so damage does not end its excuse.
On slower links that needs no pause. With round trips of 0.2 s, all 40 new channels reported damage late, and 13 with no excuse for waits. `nor_that_of_damage_to_a_new_channel_on_a_slow_link` is expected to fail.
The mend stays. Ending the excuse at a reset would give up the first row's gain, and a false error is worse than a late one.

The false alarm with frames of 8 kB, which is the nearest that the model comes to the real case, now has a test that is expected to fail: `nor_is_a_slow_and_lossy_link_that_carries_long_frames_between_waits`.

## Round trips of 2 s and more

Crowds of new channels and crossed dials [raise false alarms](../../crates/transport/src/channel/tests/repairs.rs) on such a link, even if it loses nothing. The cause is that a SYN is repeated after a second, and the model then does not time the dial.
So that round trip counts as a stall, on top of the wait at a turnstile or a third round trip. Two changes were tried, and neither was kept (simulated).

| Runs of 32 with an alarm, at a round trip of | 2 s | 2.4 s | 3 s | 4 s |
|---|--:|--:|--:|--:|
| As it is | 9 | 16 | 24 | 32 |
| A channel waits at a node's turnstile for 2.4 s, not 4 | 1 | 16 | 24 | 32 |
| A dial that is not timed counts as one average round trip | 0 | 0 | 0 | 27 |

The first gains little, and ends the pacing of dials sooner. The second mends only the model, which knows an average where a kernel would not. With TCP timestamps, Linux does time a dial whose SYN was repeated (measured on loopback), so the last row
should be what it does already. Without them it has neither figure. No real link of such a length was tried.
At 4 s no mend can keep both promises: a dial, a hello and a frame take 12 s, and until then a healthy link looks like one that drops large packets.
