# A stalled muster had all answer all, and still missed a rejection

Case: `group_creation_waits_for_a_late_rank`, its last variant.

**How it showed.** An invalid argument to a `_from_group` call reached a member only once those between the two had entered. And in a correct program with one late member, every rank opened a channel
to every other: after 30 s, or when they left the parent.

**Cause.** A rejection was played only along the call's tree. The [roll call](deserter-behind-a-late-member.md) asked as a wait for messages does, and a rank answers that if it is waiting itself or has left.

**Fix.** The roll call is a question of its own, which names the call (`compound/roll.rs`). Only a member that has rejected that call, or has left without making it, answers.

**Test.** The first three of `crates/sim/tests/sim/create/stalled_calls.rs` that are not ignored failed before the fix. Among 256 ranks, each used 254 channels, and now uses 3 (simulated).

**Cost.** Protocol: a new topic and a new answer. At 512x64, a node in a stalled muster sends up to 410 control packets a second (simulated). A process remembers 256 kinds of muster.
The rank at fault answers every asker itself.

**Attacked.** If two members remembered different last calls, the one that had left took the question for an old one, and the error came only by the tree. An old question lasts a few heartbeats.
So a process now ignores one for at most `ROLL_LIFE` (5 s) after its last such call, whatever the name. A rejection was also hidden once its rank had made any other group. Now it is told to every asker to whom it is still owed.
Three more tests of `roll_calls.rs` failed before. The cost: where memories differ, a rank that has rejected a call cannot tell it from the retry. So that retry fails too if it stalls for 3 s. The last paragraph mends most of that.

That holds only up to 32 nodes. At 512x2 the same rule brought the storm back, with 1,022 channels a rank in place of 12 (simulated), so old questions must last longer there.
Larger jobs keep the late error, as a known issue with a test. A fix to try: ask again under a new name, which only a member that still waits can do.

**The retry, mended.** A call that was rejected has succeeded nowhere. So however the last success is remembered, an asker's latest run of rejected calls came after it, and the rejecter skips those.
This only withholds an early error. The letters are as they were, so no call can be matched out of step by it. The rejecter must know its own failures, so of the 256 kinds of muster, up to 128 that have failed are forgotten last.
`a_retry_waits_for_the_rejecter_though_hundreds_of_other_groups_have_been_made` and `and_the_retry_waits_for_the_rejecter` failed before. Two more tests hold that a real rejection is still heard in time.
The cost is one more number in the question. The retry still fails if a fault made the last call fail for the rejecter and not for all. That is a known issue, with a test.

**The retry, attacked.** Twelve ranks made six calls in a row, with random ones rejecting, late or forgetful. Of 400 runs, 319 had a wrong or late end before that mend, and one after it (simulated).
That one was an older bug. A call that follows a forgotten one can have its name, and the rejecter answered what was left of the earlier question, to ranks that were not yet asking. It never gave the same answer twice, so their error waited for a late member.
It now answers again if the question lapses and comes back (`a_rejection_is_heard_in_time_though_a_stalled_call_has_just_been_forgotten`, which failed before). The cost is one more message to such an asker.

**Calls are now counted.** Both known issues came from naming a call by the last success, on which members disagree after a fault, and from giving a forgotten call the name of the first.
A member now counts every call of a kind, however it ends, so a fault cannot put counts apart. One that has forgotten a count starts again in a higher *era*, and a success gives all the highest era and count.
That replaces the coined name and the count of doubtful calls in the question. `one_that_has_left_is_found_likewise_among_many_nodes` and `even_if_that_call_failed_for_the_rejecter` were expected to fail, and pass.
`and_whoever_has_forgotten_what` failed before too.

`one_that_has_left_after_a_divided_call_is_found_among_many_nodes` found an older hole. A member that had severed its channel to an asker, during a pause that was long over, said only that, and not that it had left.
An asker that was not its neighbour in the tree took no notice. It now says both, and both are heeded.

Among brief pauses, one run of 300 had failed a valid call for an old rejection (`an_old_rejection_fails_no_later_call`). With counts that run passes, but 2 others of 1,500 failed (simulated).
There a pause held up the news of a success, while a member that had it made 300 other groups and rejected the next call. A member that may have forgotten a success now keeps a rejection from askers
of a lower era for `ROLL_LIFE`. Both runs are in `nor_does_a_new_one_fail_an_earlier_call`. Such an error can come 5 s after the rejection, and news that is held up for longer still can meet the false one.

**Cost.** Protocol: a muster's letters carry two more numbers, and the question has changed. Members in different eras ask different questions, which their node cannot merge. Time not measured.

**What is left.** Members in different eras can compare only their failures. If a fault has failed the last call for the rejecter, it cannot know whether that call succeeded for an asker that has since forgotten it.
It takes the asker to be in the retry, so the error comes by the tree and may be late. It used to guess the other way, which was on time here and failed valid retries elsewhere.
Only a count for every kind of call ever made would tell the two apart, and that has no bound. It is a known issue, with a test.

**Attacked again.** News that a pause of 6 s held up met the next call's rejection even if nobody had forgotten anything (simulated). In a small job a count excuses a process only for `ROLL_LIFE`,
and after that the rejecter took a question about an earlier call for one about its own. Now it tells no rejection to those who ask about a call that it remembers to have succeeded.
`not_if_the_news_comes_within_five_seconds_or_the_rejecter_remembers` failed before. That costs nothing.

If the rejecter has forgotten the success, the false rejection still comes after 5 s. It cannot tell that question from one about the call that it has rejected, whose askers are owed an error within 10 s,
and the member that could say is the one that is paused. Only a table without a bound would do. That is a known issue (`nor_however_long_the_news_is_held_up`).
