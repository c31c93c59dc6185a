# A message passed one that was lost, if a probe or the earlier receive took any tag

No case. The audit's seed 19117 showed it once.

**How it showed.** A sender was paused with several messages on their way. Two receives that had matched one each failed for want of its data.
A later `MPI_Improbe` for any tag, with its `MPI_Imrecv`, got a later message of the same sender. So the receiver saw a gap, and no prefix.

**Cause.** A message that is whole waits for the unfinished ones that MPI's order puts before it. That rule had three holes.

- A matched probe kept its message's tag, and forgot that it had asked for any. That was the seed's.
- Only the later receive's wildcard counted. But if the earlier one takes any tag, it could have matched both messages too.
- Messages were put in the order of their receives, which for those of matched probes need not be the order in which they were sent.

**Fix.** A claim keeps its probe's tag, either receive's wildcard orders two messages, and the unfinished ones are kept in their sender's order.

**Test.** `no_message_passes_a_lost_one_unless_their_receives_name_different_tags` tries all 16 pairs of receives and probes, and
`claimed_messages_complete_in_their_order_whichever_is_received_first` has the third hole. Both are in [matching.rs](../../crates/sim/tests/sim/messages/matching.rs), and fail without the fix.

**Cost.** A short message now waits for the data of a long one from the same sender, if that was matched by a receive for any tag (measured: 0.2 to 0.4 s behind 400 MB, where it took 0.1 ms).

**What no order covers.** Two receives that name different tags have no order in MPI, so the later may succeed while the earlier fails.
Nor does a message wait for one that a probe has claimed and the program has not begun to receive. The program may receive them in either order, so that wait could be for ever.
In both cases no later message is matched once the failure is known.

**Attacked.** Random programs with no fault mixed matched probes, threads, cancels, truncation, and synchronous, freed, persistent and partitioned requests, to oneself and through shared memory and TCP.
In 40,000 rounds none hung, or got a wrong match, status or byte. A sender that computes holds nothing up, since its data moves without it. Revocation was only read.

But the fix had made the time cubic: each piece that came had each waiting message search for the receive for any tag. With 3,000 long messages before that and 3,000 short ones behind it, 0.2 s became over 20 (measured).
Now one pass remembers that receive, and only a message's last piece starts a pass, which gives 0.2 s again. `messages_that_wait_behind_a_receive_for_any_tag_cost_little_time` failed before.

**Attacked again.** Random messages of all sizes and random receives were compared with a naive model, while the sender was killed or stopped. In 20,000 runs there was no wrong match, gap or hang (simulated).
Meanwhile each step of the new pass was compared with the plain search, and never differed. `random_messages_match_as_in_a_naive_model_and_leave_no_gap` keeps 2,000 of the runs.
The order of the receives counts too: one that names a tag may succeed though a receive for any tag, posted later, loses an earlier message. It can end before that one is posted.
