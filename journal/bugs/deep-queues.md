# A link with a deep queue was called broken

Case: the known issue `deep_queue_false_alarm`.

**How it showed.** A halo on 2x16 crossed a port of 1 Mbit/s whose queue could hold 12 s. Every rank had an error after 12 to 28 s.

**Cause.** There were three. The queue grew to 9 s, and nothing excused a stall unless a dial opened. The agent's probes gave up on an answer after 6 s.
And a new channel had to make three round trips in 7.5 s, unless a sweep happened to fall between its hello's receipt and the welcome.

**Fix.** A flow that is answered after 2.4 s of silence looks at its average round trip. If that has grown too, the silence was a queue and not a loss. While such answers keep coming,
the node's flows slow down, their stalls are excused, and probes of that link count as answered. The round trips of a first handshake no longer count as a stall.
The halo now ends after 43 to 46 s (measured). Slowing the flows alone was tried first, and left the queue over 6 s deep.

**Test.** `a_queue_that_grows_12_seconds_deep_is_no_broken_link` and `a_cut_behind_a_deep_queue_is_reported_in_time` in [full_links.rs](../../crates/transport/src/channel/tests/full_links.rs),
`a_new_channel_has_the_whole_time_for_two_round_trips` in repairs.rs beside it, and `a_link_that_answers_through_a_deep_queue_needs_no_probe` in control/network.rs.

**Cost.** Behind such a queue, a fault that spares other flows is reported up to 20 s later, where before every flow had a false alarm. On a new channel, a size limit is reported two round trips later.

**Attacked** with real TCP: a halo on 2x32, of four messages of 20 kB a rank, overflowed the same queue, and failed after 29 s in every run. Tracing it showed three more causes.

- An excused stall stayed at 2.4 s, where a channel dials every 400 ms. Some 400 dials were open at once, and their packets kept the queue over 8 s deep for 50 s. A channel behind a deep queue now keeps one dial.
- An end that only acknowledges reset its connection after 7.5 s without a receipt, so the other had to start again. It now waits 27.5 s, and its late receipts tell its node of the queue too.
- A flow whose packets were dropped needs several round trips, and 20 s were too few. A deep queue now excuses 60 s of its own, but only while a dial of the same channel is slow too.
  Without that condition, flows that were slow for their losses passed for a deep queue, and put a report off by a minute (simulated).

That halo now ends after 37 to 40 s, in 3 runs of 3 (measured). The tests are `few_dials_go_into_a_deep_queue`, `a_receiver_keeps_a_connection_on_which_it_is_answered_late` and
`a_flow_that_is_lost_in_a_deep_queue_has_the_time_to_be_repaired`. The cost is that a fault which spares other flows waits until the queue has drained, for up to 60 s and not 20.

**Attacked** again, in the simulated network. Only a dial could tell a node that the queue had drained, and any flow that lost a packet kept the belief alive.
So ten seconds after the queue had gone, a blocked port was reported after 10 to 68 s, in 15 runs of 128. A struggling flow whose round trip is short now ends the belief too,
and all 128 take 7.8 s. That costs a system call for each such flow in each sweep. The test is `a_queue_that_has_drained_puts_off_no_report`.

That attack also showed that a flow's count of lost packets is forgotten at each acknowledgement, so old losses pass for a struggle while its node believes in any queue.
That can give a size limit on one channel [its 20 s](size-limit-beside-full-link.md) although the link has room again.
With losses that had ended 10 s before, the report took up to 27.8 s in 23 runs of 32 (simulated). Keeping the count across acknowledgements was tried, and all 32 then took at most 7.8 s.
But those struggles also keep a slow link from false alarms: in the 3,000 crowds below, the 19 alarms became 34. An error with no fault is the worse, so it was not kept.
Nor did it help where the neighbours go on losing 2% of their packets. [Old losses have since been mended](size-limit-beside-full-link.md#losses-on-a-link-that-has-room).

**Attacked** once more, with and without the rule that a struggling flow ends the belief. Nothing was found against it (all simulated).

- A blocked port, 1 or 10 s after the queue had drained, was late in none of 72 runs, and in 45 without the rule. A size limit on the whole link took at most 7.8 s either way, and so did a cut behind the queue.
- In 3,000 random crowds, 4 to 30 flows filled a link of 170 to 2,000 kbit/s with a queue of 0.02 to 4.8 s. The same 19 had a false alarm either way.
  All were of 30 flows at 170 kbit/s with a queue of 0.5 s. They were not traced, and `thirty_flows_on_a_very_slow_link_are_no_broken_link` is expected to fail.
- By reading, a signed connection that has repeated every packet has an average round trip of zero, which would pass for a drained queue. Ignoring such averages changed none of these results, so the code was left as it is.

**Still open: a shallower queue** (real TCP). Transposes on 4x4, of 128 KiB a pair, cross a port of 1 Mbit/s whose queue holds 2.4 or 3.6 s. A link was called broken in 7 runs of 48, and in 3 of 12 at 147c656.
In the one that we traced, a flow got nothing through for 4.6 s before a dial opened, and the new connection's hello and first frame used up the rest. No other flow of its node was being answered by then,
so the queue did not count as deep, and the peer had reported no inflow.
`nor_is_a_queue_of_3_seconds_in_which_a_lone_flow_is_lost` shows it, and is expected to fail.

**Tried, and not kept.** A channel's own handshakes, at either end, excused eight times what they had queued beyond a second. Its first spare was never signed, since a signed dial has no room for timestamps, and cannot time so long a round trip.
That mends the lone flow. But a link that has become longer looks just like a queue, so a size limit on it broke the 10 seconds, which it now keeps (simulated, 16 runs of each):

| Round trip | False alarms for a lost flow, now | With the change | Report of a size limit, now | With the change |
|---|---|---|---|---|
| 1.2 s | 0 | 0 | 7.8 s | 9.4 s |
| 1.4 s | 0 | 0 | 7.8 s | 11.0 s |
| 1.6 s | 16 | 0 | 7.8 s | 12.6 s |
| 2 s | 16 | 0 | 7.8 s | 15.8 s |
| 4 s | 16 | 0 | 7.8 s | 33.0 s |

It left the 19 alarms of the crowds as they were. With real TCP it was not measured to the end, and some runs in which nodes also paused still failed. We suspect the agent's probes in those:
only the oldest and the newest of a link are kept, and such a queue may drop the few that count.

**Tried again, with real TCP, and not kept.** These are the same transposes, with queues of 3.6 and 4.8 s, BBR, and every stall traced.

| Changes | Runs with an alarm |
|---|--:|
| None | 2 of 11 |
| The first three below | 1 of 10 |
| All five | 2 of 17 |

1. A flow that makes way can fall silent for 21 s. On a short path Linux sends bursts of 64 KiB at any rate, and then waits for as long as they would take, even if the limit is lifted.
   Both alarms of the first row were of flows with nothing in flight. So the rate was kept at half a burst a second or more. That makes less room, and BBR's own pacing still left flows idle for 5 s.
2. In both, the dial that opened was signed, and so passed for one that had met no queue. So behind a queue a spare was signed only if a plain one was waiting.
3. What a deep queue had excused during a handshake came back with the welcome. So it was taken off that too.
4. Any delivery of 1 kB through a deep queue counted as a struggle.
5. Each step of a handshake through such a queue was excused as a dial that opens is.

The runs are too few to show a small gain, and there was no large one. In the last row's two alarms, no flow of the node had been seen to deliver for over 7 s. The dial opened after 5 to 6 s of the stall, and the hello needed 2 to 4 s more.
Until then the sender sees what it would of a size limit behind that queue, so an excuse for the one makes the other late. Two ideas are untried, and each would cover only some of the traces:
to count large packets that are acknowledged selectively, and to send one on the other lane of the same two processes.

**What else is left** has no fix, and two tests that are expected to fail. If other nodes fill the queue at once, a node hears nothing for 12 s. That is all it would hear of a cut, which it must report within 10.
And behind a queue that is known to be that deep, a healthy flow is silent for 12 s, so a broken one cannot be told from it within 10.
