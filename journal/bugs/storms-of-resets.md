# A link is taken for broken in a storm of resets

**The first cause is open, and [the second is mended](long-waits-for-a-core.md).** Every mend that removed alarms made other errors late. All figures are simulated, with the real channels.

**How it showed.** Among the trials of [damage behind a pause](damage-behind-a-pause.md), links that were reset about once a second had false alarms, with or without the rule that was on trial.
Traces show two causes, and neither needs damage or a pause.

**1. No connection lasts long enough.** A repair takes three round trips: the dial, the handshake, and a frame with its receipt. At 0.6 s each, few connections outlive the next reset, and 7.5 s hold only about six tries.
A reset at the far end also goes unseen until something is written. The frames have often arrived, but their sender cannot know that.
So it sees just what it would on a link that resets every connection after its handshake, which must be reported in time. No rule can tell the two apart by then.
With round trips of 0.2 s, 1% damage and no waits, 4,000 storms of 30 s had no alarm.

**2. The two ends replace each other's connections.** This needs frames at both ends, and waits for a core of about a second. An end wakes, and accepts the connection that its peer has dialled.
Its overdue sweep then charges the whole wait to that new connection, whose proof has not come, so it dials a spare. Or a spare was planned before the wait, and leaves now.
On a quick link the spare opens at once, and replaces the connection before the peer has run again. The peer wakes, and does the same.
No storm is needed for that: one dead flow can start it.

**Tried, and not kept.** Both ends send, round trips take 0.1 to 30 ms, and the waits are of up to 0.6 to 3 s. The seeds are the same in every row.

| | Alarms after a dead flow, of 24,000 | Alarms in resets, of 24,000 | Late reports of a size limit, of 2,400 | Of a link that passes only handshakes, of 2,400 |
|---|--:|--:|--:|--:|
| As it is | 39 | 935 | 1,057 | 1,156 |
| Accepting a connection cancels a planned spare | 21 | 906 | 1,047 | 1,168 |
| A sweep charges an accepted connection no more than its age | 2 | 773 | 1,071 | 1,204 |
| The same, for the first three failures only | 3 | 826 | 1,048 | 1,196 |
| The first two together | 0 | 780 | 1,087 | 1,241 |
| Those, and a late sweep first reads the welcome | 0 | 1,520 | 703 | 932 |
| The sweep comes before the accepting | 0 | 775 | 1,209 | 1,295 |

The likely reason for the later reports is that more hellos survive to lie unread, which [passes for a pause of the peer](slow-lossy-and-crowded.md). The row that reads the welcome first takes that excuse away, and with it what saves many runs in resets.
Asking for an acknowledgement after every repair, as after damage, put off no report. But it did not help with the first cause: 387 alarms in 500 storms became 389, with round trips of 0.6 s and 1% damage. The other cases changed as little.

**Tests.** Three in [crowded_cores.rs](../../crates/transport/src/channel/tests/crowded_cores.rs) are expected to fail: `so_they_are_on_a_slow_link_with_no_waits` (49 runs of 100),
`so_they_are_between_long_waits` (3 of 500) and `nor_is_a_quick_link_on_which_one_flow_dies_between_long_waits` (32 of 2,000). One more holds that waits of up to 0.6 s raise no alarm on a quick link.
