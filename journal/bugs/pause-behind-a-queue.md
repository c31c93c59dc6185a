# A pause of two seconds beside a deep queue was taken for a broken link

No case: an attack on [the listing of links](stuck-data-was-not-listed.md) found it.

**How it showed.** Four nodes transposed, the port to one had a queue of 4.8 s, and nodes were paused for 2 s in turn. In 7 of 12 runs an agent took a listed link for broken, and in one the job had an error (measured).

**Cause.** Probes wait in such a queue, so their link is listed as failing for some 4 s. To a node that wakes, an answer counts as old as its question, which had waited in the same queue.
It added the two, though they were the same 4 s, and passed that age on to others.

**Fix.** A node whose pings all take 1.2 s lists no links, and blames none that others list. No agent then blamed one in 12 runs (measured).
To correct the age at the node that woke was tried first, and left the error to those that it told.

**Test.** `nor_does_a_short_pause_beside_a_deep_queue`, now in [damage.rs](../../crates/sim/tests/sim/links/damage.rs).

**Cost.** Behind such a queue, a broken link and then a partition take up to 15 s again, and the queue adds to that. No packet changes.

**Attacked** among 2 to 8 agents, with and without the fix (simulated). With queues of 0.5 to 4.8 s that stay or drain, and a pause of 2 s, a link was blamed in none of 5,168 runs, and in 184 without the fix.
If new packets overtake the queue, one prompt answer ends the belief in it too soon: 7 runs of 1,904 blamed a link, and 11 without the fix. All 7 had a queue of over 4 s.
The node that woke had dated a heartbeat by its question, which had waited in the queue. For 2 s after waking it now counts on from no such heartbeat, as was already so for quiet processes.
`nor_if_new_packets_overtake_that_queue` failed before. None of 10,395 runs blamed a link, with the overtaking begun at 35 different times. Such a node may find a real fault of this kind 2 s later.

A cut link whose prober then loses power took up to 15.6 s behind a queue of 2 s, and 9.9 without the fix. A queue of 1 s, one that had gone, and a pause of 2 s each gave the same worst time with the fix as without.
That was 10.1 s for the pause, in 2 runs of 816, and under 9 s for the others.

**What is left.** Two of those 12 runs still had an error, by another cause that needs no pause. That is [a known issue](../../tests/known/transpose_behind_a_queue_false_alarm).

**What the 2 s after waking cost** (simulated, among 3 and 6 agents). A link is cut, its prober loses power 2 to 7.6 s later, and a third node is paused once or twice for 1.6 to 2 s.
That node knew of a fault after over 10 s in 116 runs of 1,470, and at worst after 11.5 s. Before that rule it was none, and 9.6 s.

**That is mended.** The rule distrusted every heartbeat that was dated before the waking, though only one that waited through the pause has a doubtful date. Now only those are distrusted, and only until an answer to a later ping shows the same heartbeat as no younger.
Of 3,000 such runs, 169 were late before and none is now. With the overtaking begun at 35 different times, no run blames a link. To drop the rule, or to shorten it to 0.3 s, blamed one at two of those times, which the test now has too (all simulated).
`so_is_one_among_few_nodes_by_a_node_that_has_just_been_paused` failed before, and passes. No packet changes.

**Attacked** (simulated). Whole machines were suspended during a stalled collective, so that no kernel answered a probe. They stopped within 2 s of each other, and woke within 2 s.
The last to stop had listed links to the first, and the first to wake counted on from those listings. Among 256 agents that blamed a link in 4 runs of 8, and in 1 before that mend and [the quick repeats](faults-in-a-row.md).
So after a pause of over 2.25 s, no heartbeat of before it is counted on for 2 s, and 0.3 s more for each doubling of the job beyond 8 nodes. `nor_a_link_if_their_kernels_stop_too` fails without that.
In 45 runs on 128 to 512 agents, a link was blamed in 7 before all these changes, and now in none. On 16 and 64 it was none of 48 even without the new rule.
The cost falls on a node that was itself paused for that long. It may learn that much later of a broken link whose prober is lost, but still within [the time for which it listens](../../docs/design/failures.md#a-node-that-was-paused).

**That cost passes the 10 seconds.** A link was cut, its prober lost power 5 to 7.6 s later, and a third node was paused. These are the seconds from the cut until that node knew of a fault (simulated).

| Its pauses, in seconds after the cut | 3 nodes, without the rule | With it | 256 nodes, without | With it |
|---|--:|--:|--:|--:|
| None | 9.0 | 9.0 | 7.9 | 7.9 |
| 5.5 to 7.8 | 8.9 | 9.8 | 7.9 | 11.3 |
| 6.2 to 8.5 | 8.9 | 10.5 | 8.5 | 12.0 |
| 7.6 to 9.9 | 9.9 | 11.9 | 9.9 | 13.4 |
| Three of 2.3 s, from 6, 9.5 and 13 | 8.9 | 16.2 | 8.3 | 15.3 |

Each pause starts the wait afresh, until the prober's silence gives the error. The rule stays, since an error with no fault is the worse. `even_if_that_pause_was_a_little_longer` is expected to fail.

**A mend was tried:** to count on at once from a listing that was already 3 s old, since machines that stop within 2 s of each other make none so old. Among 3 agents, the three single pauses of the table were then in time.
But a link was then blamed if it had healed just before the whole job was suspended for 2.5 or 5 s, and its prober woke up to 2 s after the rest (simulated).

| Seconds for which it had been out | 1 to 4 | 4.5 | 5 | 5.5 | 6 |
|---|--:|--:|--:|--:|--:|
| False alarms in 40 runs, with the rule as it is | 0 | 0 | 0 | 0 | 0 |
| With that mend | 0 | 2 | 10 | 20 | 28 |

The node that wakes holds the same listing in both cases, and has heard nothing since. So one of the two must remain, and the mend was not kept.
The old bug was the worse: it failed a healthy job that had only been suspended. This one needs a broken link, a lost prober and a pause of over 2.25 s within 10 s, and only delays the paused node's error.
