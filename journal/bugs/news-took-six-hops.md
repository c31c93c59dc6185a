# The news of a broken link took six hops, each behind a queue

**How it showed.** In `make ten-seconds`, a link was cut during a transpose on 1,000 emulated nodes. Its end had the error after 8.5 s, and the last rank after 11.2 s, in four runs of four.

**Cause.** A notice went from neighbour to neighbour, which among 1,000 nodes is up to six hops. The transpose kept half a second of data queued at each node, and every hop waited behind it.

**Fix.** Among over 96 nodes, the finder also tells up to 96 all round the ring, and each tells those between. That is two hops. Only a node's first four notices are hurried so.

**Test.** `news_of_a_broken_link_reaches_400_nodes_in_two_hops` in [notices.rs](../../crates/agent/src/tests/error_broadcasts.rs).

**Cost.** For each such notice, up to 96 more packets from its finder and four more from every node, with their answers.

**What is left.** The run that showed the bug [still took 11.5 s](../ten-seconds.md), on a machine that was not idle. On 260 nodes it took 8.8 s. Finding the link takes up to 9.2 s, if it is cut just after a probe. Two hops behind queues of half a second would then still end after 10.2 s. That is calculated. A simulation of 200 nodes with hops of 0.6 s was late too.

**So a collective's links are now probed every 1.5 s,** and not 2.5. A link is found after 8.2 s at most. `that_leaves_time_to_tell_1000_nodes` in [delays.rs](../../crates/agent/src/tests/delays.rs) and that simulation both failed before.
No timeout is shorter, and a link still gets 14 tries. Nothing changes for messages, or for a collective on up to 120 nodes with one interface.
The cost, while a collective is stalled among 1,000 nodes, is 770 packets a second for each node where it was 510 (simulated). The simulator's oracle now allows 2/3 of a packet for each node beyond 160, and not 256.

**Attacked.** Many nodes each announced a broken link at the same instant, in different communicators. Among 512 simulated agents, 64 such notices cost the busiest node 220 packets in the first second, where errors that are not hurried cost 160.
With 511 it was 586 and then 213, against 384 and then 30. Every node had every notice within 2 s. So there is no storm. That network had no queues.

**The shorter period, attacked** (simulated, with every node in one stalled collective). Neither period gave a false alarm in any of these, and the probes did not feed on themselves.

| Packets a second that one node is sent | Every 2.5 s | Every 1.5 s |
|---|--:|--:|
| It takes in only 150, among 256 nodes | 136 | 218 |
| It takes in only 250, among 512 | 264 | 451 |
| It takes in 750, and its TCP is out for 4 s, among 512 | 299 | 441 |
| A tenth of all packets is lost and nodes pause for 2 s, among 128, 256 and 512 | 110, 139, 257 | 122, 208, 377 |

When one of 1,000 nodes loses power, 500 now list their links to it. For two seconds the agents' packets then have a fifth more bytes.

## The shorter period passed the budget on 200 nodes

**How it showed.** 200 emulated nodes of 4 ranks waited 10 s for one rank in a broadcast. The busiest sent 225 packets a second, where it had sent 178 (measured).

**Cause.** Probes and their answers had grown to 131 a second. Inquiries were 25, heartbeats 19, and soundings with their acknowledgements 30 to 40 (measured).

**A longer period for all links of such a job makes errors late.** A link was cut just after its probe, and a node was cut off 2.6 to 4.6 s later. These are the most seconds until a fault was known (simulated, 200 agents).

| Cut off | Probes every 1.5 s | 1.8 s | 2 s | 2.5 s |
|---|--:|--:|--:|--:|
| The prober, or a bystander | 9.5 | 9.9 | 10.1 | 10.5 |
| The link's other end | 10.7 | 11.0 | 11.0 | 11.6 |

**Fix.** Two savings, in jobs of up to 256 nodes. Larger ones behave as before. **The first made errors late and was taken back:** see "Attacked" below. The figures until then are with both.

- A member in one short call knows every link that its part needs, and says so in its report. Its other links are probed every 2.5 s again, while they answer within a tick. A node with a late member, a long call or several calls keeps the 1.5 s.
- That left the late rank's node with 206 to 210. So a collective's inquiry is no longer relayed to a node that is heard to ask the same. It still goes there directly every 2 s.

The busiest node then sent 191 a second or fewer in two runs, and the others at most 181. In four more, with the machine's load at up to 470, it sent 205, 196, 194 and 199 (measured). So the margin is thin.

**Test.** `so_do_200_nodes_that_wait_in_a_short_collective_with_room_for_their_soundings` in [waiting_crowds.rs](../../crates/sim/tests/sim/failures/waiting_crowds.rs) counts 143 of the agents' packets a second, and 184 without the fix.
In such jobs the oracle's allowance for a stalled collective now begins at 200 nodes, and not 160. It cannot be 256, since a long call there needs 171 probes and answers a second, and 44 or so of the rest.

**Cost.** A report has one more flag. A link that the call does not need is found up to a second later, after at most 9.2 s. A long collective that is stalled on 200 nodes still passes the budget, by calculation.

**What is left.** On 48 nodes `make budget` measured 207 once, where it had measured 201 to 225. Every link is sounded there, and [cheaper soundings](../control-packets.md#cheaper-soundings) would make errors late.
Of 73 fresh seeds with over 100 nodes, one passed the oracle's allowance, by two packets a second. It has 407 nodes, where this fix changes nothing. `a_stall_among_407_nodes_keeps_within_its_allowance` is expected to fail.

**Attacked** (simulated). A link that this call does not need may be needed by the next. 200 nodes waited in a barrier, which a transpose followed, and both ends of one link were late for the transpose.
The link was cut just after its probe, and 3 s later its prober was cut off. These are the seconds from the cut to the last error.

| The others start the transpose | All links every 1.5 s | Unneeded ones every 2.5 s | The same, but due at once when needed |
|---|--:|--:|--:|
| When the barrier ends, as the link is cut | 9.7 | 10.2 | 9.7 |
| Together with the barrier | 9.5 | Late | 10.2 |

The last column is an attempt at a mend. It cannot help in the second row, where the prober does not know that others have started a further call. There, cutting off a bystander took 10.3 s too, against 9.3.
Inquiries could carry that news, but at up to a second for each hop, and a probe is due within 1.5 s. That was not built. The 10 seconds come first, so **every link of a collective is probed every 1.5 s again,** and the report's flag is gone.
`two_faults_are_found_in_time_if_the_next_call_needs_the_link` and the test after it in [waiting_crowds.rs](../../crates/sim/tests/sim/failures/waiting_crowds.rs) failed before.

The saving of relays stays. It was compared with the code without it in 210 runs on 120 to 256 nodes, with up to three stalled communicators, long calls, receives, late members and a tenth of the datagrams lost.
A member made another call, left, died or paused, in some runs behind one-way cuts from all its neighbours. No error was lost, the latest came after 7.3 s in both, and a pause of 2 s gave none.
The oracle's change only lowered an allowance, and it stays too. But it is tighter than the code: of 54 fresh seeds with over 100 nodes, one of 203 nodes brings a node 211 packets a second where it allows 202.
That is the same with both savings, and the earlier allowance of 228 would cover it. `so_does_one_among_203` is expected to fail. No other check failed in those seeds.

**So 200 stalled nodes pass the budget again.** The agents send 167 packets a second, and up to 40 for soundings come on top. It was not measured again on the wire.
The test of that budget is expected to fail, and `no_relay_brings_them_a_question_that_they_ask_themselves` holds the 167.

**A last mend.** On the wire that code had 204, 207 and 209 packets a second. Jobs of up to 208 nodes now probe all of a collective's links every 1.7 s, where they had 2.5 s at 6873b5f. It was then 191, 195 and 197 (measured, at a load of about 300).
The test of that budget is an ordinary one again and counts 156, and `so_does_one_among_203` passes. The tests of two faults in a row on 200 nodes pass as they are. Larger jobs would pass the budget anyway, and are unchanged.

It costs up to 0.2 s in finding a cut link among about 120 to 208 nodes. 306 pairs of faults were simulated on 200 agents, at 17 points in the round of probes. If the prober or a bystander is cut off second, the worst went from 9.5 to 9.7 s.
If the link's other end is, which is a known issue, 10 of 102 are late where 8 were, and the worst went from 10.6 to 10.7 s.

**The last mend, attacked** (simulated). One link was cut just after its probe while a barrier was stalled. These are the seconds until the last error, with only the period changed.

| Nodes | A hop | Every 1.5 s | 1.7 s | 2.5 s |
|--:|--:|--:|--:|--:|
| 200 | 0.6 s | 9.19 | 9.39 | 10.19 |
| 200 | 0.7 s | 9.39 | 9.59 | 10.39 |
| 208 | 0.6 s | 9.79 | 9.99 | 10.79 |
| 208 | 0.7 s | 10.09 | 10.29 | 11.09 |

On 208 nodes the news took three hops with any period, probably because the link's far end was one of those that pass it on. So it is now late with hops of over 0.6 s, where it was with 0.67. `so_do_208_that_are_a_little_further_apart` is expected to fail.

Pairs of faults were run on 208 agents. If the prober then lost power, all knew within 9.8 s. If it was cut off 3.6 to 4.3 s after the break, the others knew within 9.7 s, but the prober itself only after up to 10.8 s.
With 1.5 s that was 10.6 s, so it is not new, but the README did not list it. `or_if_the_prober_itself_is_cut_off` is expected to fail.

The tests that time a cut on 200 nodes find the worst moment by a rehearsal, and those with a fixed moment have 256 nodes, so none has become weaker.
A second reader checked the changes to the tests in crowds.rs and faults.rs. The budget's test has its first workload and limit again, the limit for relays went down, and the seed of 203 nodes must now pass.
