# A size limit was found late on a link that other nodes filled

Case: the known issue `size_limit_beside_full_link`, which [the rules for full links](full-links.md) had caused.

**How it showed.** One node kept a port full, and another lost its large packets on the way to it. The error came after 28 s.

**Cause.** The stalled sender saw just what a starved one sees: its small packets passed a long queue, and its large ones did not. No judgement at the sender can tell those apart.

**Fix.** The link is made to have room, and is judged then. The stalled channel asks the peer's node, which tells all who send to it to slow down. With the queue gone, a starved flow moves,
and a broken one has no excuse. A long queue now sets a stall back to 3.4 s, not 1. The case has its error after 8 to 9 s (measured).

**Test.** `a_size_limit_is_reported_in_time_on_a_link_that_other_nodes_fill` and `flows_that_make_way_for_each_other_raise_no_alarm` in [full_links.rs](../../crates/transport/src/channel/tests/full_links.rs).
The simulated network can now obey limits on rates. `flows_make_way_for_a_stalled_acknowledgement` there holds an older rule that had no test.

**Cost.** Hellos and records each have one more flag. A flow that is starved for 2.4 s slows all flows into its peer's node, until up to 1.4 s after it has moved.
**Measured** on a crowded machine, with much noise: a transpose on 32x2 into a port of 2 Mbit/s took 85 s before, and now takes 100 to 145. With requests that lasted 1.3 s, not 0.7, it took 155 or more.
Two halos on full links took 51 to 58 s, where they had taken 46. Setting the stall back to 1 s again where room does not come gained no speed, and made 3 errors of 12 late, so that was not kept.

**What is left,** with two tests that are expected to fail. The 20 s remain where the traffic cannot make way, and where only one channel loses large packets while others of its node struggle.
For the second we tried taking all excuses back once dials had met no queue for 3 s. That raised a false alarm among 60 healthy flows (simulated), so it was undone.

**Attacked** in the simulated network, with other rates and queues. Where the flows can make room, 24 reports of 24 came within 9.2 s. Where they still take 72% of the link at their least rate, reports took 11 to 20 s.
Requests of 1.3 s would shorten those, but not all to 10. The attack also found [a false alarm behind short queues](spares-left-together.md), which is mended.

We tried once more for the single channel: a neighbour's struggle set its stall back only to 3.4 s, and it went on asking for room. That brought 13 reports of 16 within 10 s, and the rest within 16.
But some healthy flow is nearly always starved, so the others yielded without end, and healthy full links took up to half as long again. It failed an existing test for that, and was not kept.
Where the traffic makes no way, no fix is possible: a full queue may drop every large packet of a healthy flow for 10 s, and both ends then see just what they see of a size limit.

## Losses on a link that has room

**Old losses.** A flow forgot its count of losses at each acknowledgement, so [old ones passed for a struggle](deep-queues.md). Merely keeping the count had caused false alarms on slow links, which have long queues.
So old losses now count only while the flow's round trips show a queue of over 20 ms. Reports that were late went from 17 of 32 to none.
In 480 crowds at eight rates and queues the false alarms were as many as before: none, but for 52 in the 60 at 170 kbit/s (all simulated). The test is `so_it_is_if_its_neighbours_once_lost_packets`. It costs nothing.

**Present losses: tried, and not kept.** Without a long queue, a flow struggled only if it had lately lost over a sixteenth of its packets, and six in all. With 0.5% loss that brought all 32 reports within 10 s, and with 2% loss 25 of them.
But flows that lose few then no longer make way, which failed `flows_make_way_for_a_stalled_acknowledgement`. Asking for two losses in a sweep helped in no run. `so_it_is_if_they_lose_a_few_now` is still expected to fail.

**Attacked** by somebody else, where old losses no longer count: crowds of 40 flows at 0.5 to 15 Mbit/s, with queues of 0.1 to 18 ms, or of up to 0.2 s on links as long as that, with and without pacing.
None of 320 had a false alarm, before the mend or after (simulated).

That attack found a late report which is older than the mend. A flow dies behind a long queue while a frame that has arrived awaits its acknowledgement, and new flows pass no large packet.
The flow is replaced only after 4 s, and the peer's first word on the new one acknowledges that frame and clears the stall. With round trips of 60 to 600 ms, 69 to 90 reports of 100 were late, and took up to 13.9 s.
**Tried, and not kept:** a dialler took no acknowledgement that came with the welcome for progress, while frames still waited. All were then in time. But on lossy links the false alarms rose from 43 to 57 in 9,000 runs,
and `a_peer_that_has_replaced_many_connections_is_no_broken_link` failed. `so_it_is_if_the_flow_dies_too_behind_a_queue` is expected to fail (all simulated).

**Attacked** again, on that late report: 3,600 runs at round trips of up to 0.6 s, with and without a queue, an earlier frame, and frames the other way (simulated). Every fault was reported, within 13.4 s.
It was in time whenever both ends sent, or no earlier frame waited. But it needs no queue if round trips have always taken 0.6 s: 58 reports of 100 were then late, by up to 0.8 s. That has a test that is expected to fail.
The first test would have passed as well with no report at all, so `that_report_is_at_most_4_seconds_late_and_in_time_without_the_queue` now bounds the delay.
