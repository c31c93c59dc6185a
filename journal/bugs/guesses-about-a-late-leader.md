# `MPI_Intercomm_create` guessed what a late leader would bring

Cases: `group_creation_false_alarm`, most of `group_creation_waits_for_a_late_rank`, and the first call of the history `bridge_with_late_leader`.

**How it showed.** Two healthy groups could not be joined if a leader was over 5 s late and its only communicator had lost a member. If it had a healthy one too, the other group
waited for it whatever had happened. And a group heard of no trouble in the other while one of its own members computed.

**Cause.** The late leader's engine guessed from its list of communicators. And a leader did not listen to the other until its whole group had gathered.

**Fix.** The guess is gone (`group/joining.rs`). Members whose call has failed tell their leader's engine, and only that is passed on to the other leader, once.
A leader listens from the start. If its group is slow to gather, it spreads bad news by way of the members' engines, and the group stays usable.

The variant `earlier_invalid_call` was no false alarm. That leader had made one call more than the other, to the same rank with the same tag, and
[calls match in order](retry-matched-the-rejected-call.md). Up to the error, each rank does just what it does when a leader errs, computes and tries again.

**What has no fix.** If no member of the failed group has entered, the other group waits for the late leader. The same history goes on as a correct call if the leader
shrinks first or comes alone, so any error would be false in that one. Likewise a member cannot know the other group before its own leader has named it.
That history still meets this in a second call, in 3 runs of 15. [Both have a test](../../tests/known/connection_waits_for_a_late_leader).

**Test.** In `crates/sim/tests/sim/create/invalid_arguments.rs`, all failing before: `a_late_leader_is_waited_for_though_it_has_yet_to_notice_a_failure`,
`a_failure_reaches_the_other_group_though_the_late_leader_has_a_healthy_one_too`, and `trouble_in_the_other_group_does_not_wait_for_a_member_of_this_one_that_computes`.

**Cost.** Protocol: two new answers. Up to 64 members tell the leader of a failed call. A group of only a late leader and a dead rank no longer fails the other group early.
If a late leader owes a failed call to one group while a third waits for it, the third gets the error too. Time not measured.

**Attacked.** A second reader found three holes, each with a test in `reminders.rs` that failed before its mend.

- Only the first failed call was foretold, so a second waited for the late leader. A reminder now counts the calls before it (`each_connection_that_has_failed_…`).
- A leader that was in the call, waiting for a slow member, foretold the failure of another group of its own (`a_leader_that_is_in_the_call_…`).
- A third group got the error. Members now say whom their own arguments name, and nobody else is told (`a_late_leader_foretells_a_failure_only_…`). Those arguments need not be right, so
  they only ever withhold a forecast. The cost is a late error if they name the wrong outsider. If they name nobody, or the leader joins the same partner twice, the false error remains,
  and the proof above shows that it must unless the error is to be late.

The proof was checked against the records of `bridge_with_late_leader`, and holds. In the late calls the healthy group's own leader had not entered: it was in a collective of two with the rank that computes.
Its members knew of no fault in their group, and it could still have named a healthy one. Trusting their `remote_leader` would fail legal programs. Foretelling the first failure later would
fit both calls into that history's 16 s, and mend nothing. Neither was done.

**Traced again.** That history failed in 3 runs of 10, by 10.6 or 10.7 s, and two were traced (measured). Each time the first call failed after 5.4 s. The four other members of the healthy group then entered a second,
while their leader was in a collective with the rank that computes, and that collective succeeded. So they waited for a live leader that had yet to name the other group. That is the case `own_leader`, which has no fix.
Six more runs failed three times, each in just that way: the leader entered the second call 15.7 s after the fault, and its members had their error within 0.1 s of that (measured).
