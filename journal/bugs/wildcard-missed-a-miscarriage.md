# A receive from any rank hung on a member that never got the group

No case: seed 5000360014241 of the simulator found it, with small tables.

**How it showed.** A broken link failed a split for one member only. Another waited for its message in a receive from any rank, and the third waited for that one. Both hung.

**Cause.** Such a member does not know the group's name, so it speaks only when asked. A receive from any rank asked only the next member that might send, and that one was alive.

**Fix.** After 30 s it also asks every node in turn, 5 s each.

**Test.** `a_receive_from_any_rank_hears_of_a_member_that_never_got_the_group`, in `crates/sim/tests/sim/create/partial_failures.rs`.

**Cost.** A node with such a receive asks one more node at a time, for as long as it waits. If the link to that node is broken, the receive may now fail.

That error was late: up to 43 minutes among 512 nodes, if no other call needed the member. To ask all at once would cost every idle server a round of the job. The last paragraph has the mend.

**Attacked** (simulated). Each of these tests, in the same file, failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| Every idle server, even on the world, asked its way round the job for ever. Each node that it asked sounded it: among 16 nodes, 2 channels grew to 30 | It asks only if some member might lack the group: a call made it that can fail for some only, and no collective has ended in it | `an_idle_server_asks_no_further_where_all_are_known_to_have_the_group` |
| The error was late in a duplicate too, whose name all know beforehand | The member that fails to get it closes it unasked. That costs at most one more notice for each closed parent | `it_does_so_in_ten_seconds_in_a_duplicate` |
| A duplicate that a revocation had divided left such receives waiting as well | The same. And a group that is closed because a member never got it now ends them on every member, not only on the one that found out | `it_hears_in_ten_seconds_of_a_duplicate_that_a_revocation_divided` |

The error was still late after a split, and after calls that make a group without its parent. A member whose split has failed does not know who shares its colour.
Two designs were weighed and not built. A notice for each colour would flood the job whenever a split into many groups fails. One notice for the call would have
each waiting rank ask all the others, which is a message for each pair wherever the inquiries overflow. A server on a duplicate that has had no collective still asks in turn.

**Attacked again.** A member closed only the first duplicate that it saw fail. If it revoked the parent during `MPI_Comm_idup` and at once duplicated it again, that was the later one, which nobody had.
The error in the earlier one was late as before. It now closes any that is earlier than all it has closed (`it_does_so_though_a_later_duplication_fails_first`, which failed before). That costs one more notice in this case.
No healthy group was closed in 600 rounds of `MPI_Comm_idup` against a revocation among 6 real processes, in which each divided duplicate gave its error within 0.03 s (measured).
With the second duplication added, those rounds had not ended after 40 s before this fix, and take 5 s with it (measured once each).

**Attacked at random.** Among 3 to 13 ranks, five duplications were pending when one rank revoked the parent and started up to two more, and each rank collected them in an order of its own.
In one of 5,000 runs, the one rank that waited had no error in 10 s (simulated). Those who lacked the duplicate had made their notices, but went to compute before they had handed them to their agents.
They now hand them over at once, at no cost in packets. `of_many_pending_duplicates_just_those_are_closed_that_somebody_lacks` has those runs, and fails without either mend. No duplicate that all had was closed.

**Read again.** Handing over at once shares the same verdicts as the next pass would, so it closes nothing more. The suite's tests of duplicates and communicators pass with real processes (measured, once).

**Mended for splits and the other calls.** A call is divided only by a fault, and every member sees that fault's notice or the ledger's change. For 10 s after either, each member of a new group
in which no collective has ended asks just the next one whether the call failed for it. Some member that has the group is followed by one that lacks it, and closes the group for all.
`it_does_so_in_ten_seconds_after_a_split` failed before, and the oracle no longer excuses such a receive. The cost is one more kind of inquiry, which goes to one node for each group, and only after an error.
A process asked about its last 8 groups only, and older ones were left to the slow way. That was mended later.

**Attacked again** (simulated), with splits and both kinds of muster. The error was in time where the member before had just freed the group, had finalized or had exited. Two cases were late.

- A partition of 60 s divided a muster. It lost the questions, and the notices had lapsed when it healed, so the error took 30.9 s. The end of a silence now starts the 10 s of questions too.
  `it_does_so_after_a_long_partition_has_divided_the_call` failed before. It costs those inquiries once more after a pause or a cut.
- The member before has freed the group, and so many others that it has forgotten it: 30.6 s. Nobody else asks the one that lacks it, and to ask further would cost every new group more packets after each fault.

**Mended for older and forgotten groups** (simulated). Each test failed before.

| Case | Fix | Test |
|---|---|---|
| Over 8 new groups | A process asks about all. The agents carry 8, and the channels the rest | `it_does_so_though_many_more_groups_are_made_meanwhile` |
| The channel for such a question is the broken one | Questions whose channel is stuck come first among those 8 | `it_does_so_though_the_channel_for_that_question_is_stuck` |
| The member before has forgotten the group | It says so, and for each that does, four more are asked | `it_does_so_though_the_member_before_has_freed_the_group` |

The error was in time in 432 runs with up to 31 ranks, 28 that had forgotten the group, 500 later groups, a paused member and a link that stayed broken.
So it was, before these mends, in 320 musters that were divided for 3 to 100 s by a cut in one or both directions, or by a link that passed only datagrams.

After a fault, that costs two frames for each further group that has had no collective, and an answer from a member that has forgotten one. No format has changed.
It is still late if 8 later groups need the agents too, because they were made across the broken link by way of a third node. A rank's report is bounded, so it cannot list all.
`it_does_so_though_many_more_groups_span_the_broken_link` is expected to fail.

**Attacked a third time** (simulated). The answers of members that had forgotten a group broke the budget of control packets. If one member still had it, every other node told that one so once a second,
for 15 s after a notice came and again after it lapsed. That was 169 packets a second among 150 nodes, and one more for each further node, with no call stalled.

Such an answer is now sent at once and then repeated at the pace for packets that all nodes send to one. Those that have given it are asked no more, once no new one has come for a second.
To drop each at once was tried first. An agent that asks fewer nodes asks more slowly, so the error came up to 2.7 s later.
`members_that_have_forgotten_the_group_say_so_in_a_few_packets_each` failed before, with 3,850 packets from 120 nodes, and now counts 378. Among 190 nodes the peak is 88 a second.
A member behind 188 that had forgotten the group is found 3.4 s after the notice, as before. No format has changed. One that has a miscarriage to tell of, and has freed 4,096 groups since, still answers every second.
It cannot tell that its failed call was not this group's. The asker cannot tell from the answer whether that member is still making the group, and may yet fail to. So to ask no more could make an error late, and a mend needs a new field.
`they_do_so_after_those_and_a_call_that_made_no_group` is expected to fail. It counts 276 packets from 12 nodes, against 45 without the failed call (simulated).

No valid program had an error: 30 runs with idle groups across a broken link that nothing needed (simulated), and 8 jobs that finalized during the questions or just as they ended (measured).

**Attacked a fourth time** (simulated). With many ranks on a node, the search widened within that node again and again, and among 200 nodes each further question to the same node waits 4 s.
That was so before the answers were slowed. The slower answers added 1 to 3 s in most runs where the forgetful ranks also wait for the asker in another group, since an answer then waits for its node's next packet.

Once a member has said that it forgot the group, other nodes are now asked whole, and one answer from a node is enough to go on beyond it. Seconds from the revocation to the error:

| Members that have forgotten it | Before | Now | Before, while they wait | Now |
|---|--:|--:|--:|--:|
| 64 on one node | 8.9 | 0.9 | 11.2 | 3.2 |
| 128 on one node | 12.8 | 0.9 | 12.8 | 3.2 |
| 2 nodes of 64 | 9.3 | 1.3 | 12.8 | 7.2 |
| 12 nodes of 8 | 5.7 | 1.7 | 9.4 | 8.3 |

`it_does_so_though_whole_nodes_before_that_member_have_freed_the_group` has two of these, which failed before. No format has changed, and with one rank on each node nothing has.
The cost: a process with over 8 groups in doubt asks by the channels, and so may send a frame to every member of a node where it would have sent a few.

**Still open.** Behind 400 nodes of one rank that wait, the error takes 11.1 s, against 4.0 s if they do not. `it_does_so_though_hundreds_of_nodes_have_freed_it_and_wait_for_the_receiver` is expected to fail.
An agent would have to send a new answer ahead of its turn. That was not tried.

**Attacked a fifth time** (simulated). Asking whole nodes had brought a storm. If just one rank of each node had forgotten a group, its answer let the search pass that node, so after any notice every node asked the whole job.
A node is now passed on one answer only if all the members between it and the asker have forgotten the group. Any that still has it asks onward for itself. In the minute after a revocation, with 8 ranks on a node:

| | Before whole nodes were asked | With the storm | Now |
|---|--:|--:|--:|
| Control packets of 128 nodes, with one group | 161,000 | 449,000 | 163,000 |
| The most of those at one node, each second | 26 | 107 | 28 |
| Channels that 32 nodes opened, with 12 groups | 384 | 9,376 | 800 |

`one_forgetful_rank_on_each_node_does_not_have_all_ask_the_whole_job` failed before. This mend changed no time of the table above, nor those of four more layouts. One of these, 30 nodes of 4 that wait, is late at 11.2 s.
No receive in those jobs had a false error or lost its message, even when a link that nothing needed was broken.

**Attacked a sixth time** (simulated), and nothing broke. Random jobs of up to 146 uneven nodes made 1 or 12 groups of all or some ranks, in any order. Those who forgot them were nearly all, a random share, whole nodes,
the first of each node, all but its first, or all but its last. A revocation either divided the last call, or came after it while a receive from any rank waited for a message that was sent at 20 s.
454 jobs ran both with and without the asking of whole nodes. In 2,436 more, connections were reset, a member was paused for a second, and a rank outside the group, if there was one, was killed.
No receive had a false error, lost its message or hung, and each error that was due came within 7 s of the call.

There was no storm. In the 215 of those 454 that had no error, whole nodes cost 0.2% more control packets in all, and 8% at the worst. The busiest node had 108 a second either way.
The 454 opened 7% fewer channels in all, but a job with 12 groups and one forgetful rank on each of 33 nodes opened 1,077 in place of 442.
