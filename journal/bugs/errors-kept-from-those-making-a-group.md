# Calls that make a group kept errors to themselves

Cases: `group_creation_error_comes_late`, `invalid_argument_leaves_the_others_waiting`.

**How it showed.** A leader gave `MPI_Intercomm_create` an invalid `peer_comm`, or a rank gave `MPI_Comm_create_from_group` an invalid group,
and the others waited for an hour. So they did for a death behind a leader that computed, and for a pause behind a member that did. A null
pointer to agree or shrink left the others waiting for ever.

**Cause.** An invalid argument is announced by closing the communicator. These calls reach beyond it, have none, or go on when it is closed, and
the rank at fault may not know who waits. And the job's own group keeps only its first verdict, so later silence had to come by the muster's tree.

**Fix.** Those who wait say so: they send reminders (`compound/reminder.rs`). A rank that has rejected such a call answers one with bad news, in place of
its letter. That replaces closing the bridge. A leader that has not come answers with a failure, if every group that it might bring has one.
A muster
holds its members against the silent set and the announced broken links. A rank with an invalid argument takes part in an agreement, and closes what comes of it.

What is left cannot be known: nobody but a leader knows the other group, and a rank with an invalid group knows no members.

**Test.** `crates/sim/tests/sim/create/invalid_arguments.rs`, and `nobody_waits_for_a_rank_that_has_left_a_call_for_an_invalid_argument` in `tests/suite/collectives/mismatches.rs`.

**Cost.** Two new kinds of frame. A stalled muster sends one on each edge every 4 s, and a stalled leader two a second. Nobody can say which group a
late leader will bring. So a connection fails if it is over 5 s late and all its groups have failed, even if it would have shrunk one first, or come alone.
A rejected call that nobody else made fails the next such call in which somebody waits for that rank.

**Attacked.** A second reader found that the first version failed correct programs. A member whose group had not gathered after 5 s gave up on any new fault
outside it, and a late leader reported any of its groups that had failed. So two healthy groups could not be joined if a rank was late just after a recovery, or after a third
group's failure. The member's guess is undone: it cannot tell those from a fault in the other group, and a late error does less harm than a false one. That fault again waits for the
group's own late member. The leader now says nothing if it has a healthy group, or has revoked the failed one. The three tests
`a_late_member_is_waited_for_…` and `a_late_leader_is_waited_for_if_it_has_begun_to_recover` failed before, in the simulator.

A valid call made at once after a rejected one still matched the others' first call, which was [mended later](retry-matched-the-rejected-call.md).
The two tests replaced in `absences.rs` were confirmed: one held the late error, and the other a way of failing that is gone. The new ones check the same bounds, and the culprit too.
With reminders and the look at the silent set taken out, the five tests of errors in `reminders.rs` failed.

A third reader checked the removal of `a_failure_in_the_other_group_does_not_wait_for_a_member_of_this_one_that_computes`. Where the late rank is the leader, it did demand a guess.
Where it is another member, the leader is in the call and could ask the other, so that half demanded something right. It is an open bug.
