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
That can give a size limit on one channel [its 20 s](size-limit-beside-full-link.md) although the link has room again. It was left alone, since those struggles may be what keeps a full link from a false alarm.

**Still open: a shallower queue** (real TCP). Transposes on 4x4, of 128 KiB a pair, cross a port of 1 Mbit/s whose queue holds 2.4 or 3.6 s. A link was called broken in 7 runs of 48, and in 3 of 12 at 147c656.
In the one that we traced, a flow got nothing through for 4.6 s before a dial opened, and the new connection's hello and first frame used up the rest. No other flow of its node was being answered by then,
so the queue did not count as deep, and the peer had reported no inflow. No fix has been tried. One might let the channel's own slow handshake excuse it, but that would put off the report of a size limit on a slow link.
`nor_is_a_queue_of_3_seconds_in_which_a_lone_flow_is_lost` shows it, and is expected to fail.

**What else is left** has no fix, and two tests that are expected to fail. If other nodes fill the queue at once, a node hears nothing for 12 s. That is all it would hear of a cut, which it must report within 10.
And behind a queue that is known to be that deep, a healthy flow is silent for 12 s, so a broken one cannot be told from it within 10.
