# Ranks that gave different labels or tags waited for an hour

Case: `group_creation_waits_for_a_late_rank`, its variants `other_label` and `other_tag`.

**How it showed.** One rank gave `MPI_Comm_create_from_group` another label, or the leaders gave `MPI_Intercomm_create` different tags. All waited for `SHOAL_DEADLINE`. So they did in `MPI_Comm_create_group`.

**Cause.** The letters of such calls never meet, so nothing compared them.

**Fix.** A reminder says whether its sender has waited for 4 s and has no other thread. If its receiver is stuck in the same way, waiting for the sender, neither can ever go on.
Both calls fail. Each rank also rejects the other's call, so that its other members are told and a second try starts level (`compound/reminder.rs`).

With another thread there is no such proof, since that one may yet make the matching call. Longer cycles, and several ranks with wrong labels that enter seconds apart, may still wait for the deadline.

**Test.** `a_muster_in_which_one_gives_another_tag_fails_for_all_and_the_next_succeeds` and the two after it in `crates/sim/tests/sim/create/invalid_arguments.rs`, which failed before the fix.

**Cost.** Protocol: a reminder has two more flags, and there is one more cause of errors. A stalled `MPI_Comm_create_group` sends a reminder on each edge every 4 s. Time not measured.

**Attacked.** A legal program did meet this error. The letters of large groups travel behind the program's data, and two leaders whose letters took over 4 s were taken for crossed. Now nobody reminds,
or counts as stuck, once its receive has been matched (`leaders_are_not_crossed_while_their_letters_are_on_the_way`, which failed before). Threads that made two such calls in opposite orders, 12 s apart, got no error in any of the three kinds of call (measured).

Three ranks that wait for each other in a ring of calls end at the deadline, as in any ring of collectives (measured). But nobody was named after a minute, since each spared a peer that was waiting itself.
Now a rank that waits in another call names itself (`three_that_wait_for_each_other_in_a_ring_are_named_after_a_minute`, which failed before). That costs a reminder one more flag.

Later calls with the odd one's label could [succeed out of step](retry-matched-the-rejected-call.md). They now fail.

## Against a split of the parent

**How it showed.** One rank called `MPI_Comm_create_group` and the others `MPI_Comm_create`. All waited for `SHOAL_DEADLINE`, since the second is a collective, and no letter meets it.

**Fix.** A reminder says how many collectives its sender has started. A receiver that is blocked in a later one which splits the parent, and has no other thread, closes the parent.

**Test.** `a_muster_that_meets_a_split_of_its_parent_fails_both` in `crates/sim/tests/sim/create/invalid_arguments.rs` fails without the fix.

**Cost.** Protocol: a reminder has one more number.

## Against any blocking collective of the parent

**How it showed.** The same, with `MPI_Comm_dup` or `MPI_Barrier` in place of the split.

**Fix.** A blocking call tells the engine which request it cannot return without. No collective ends before every member has entered it, so that replaces the test for a split.

**Test.** `a_muster_that_meets_a_duplication_of_its_parent_fails_both` and the one after it in `crates/sim/tests/sim/create/invalid_arguments.rs`. Real ranks have the error after 4.4 s (measured).

**Cost.** One store each time that a blocking call looks at its request.

**Attacked.** No valid program failed, with four real ranks and one of them 7 s late: asleep, in another communicator's barrier or a neighbourhood collective, behind a nonblocking barrier, or in a second thread, a user's operation, an attribute callback or an error handler.
Seven kinds of crossed call all failed after 4.4 s (measured). Both tests fail with the old `reminder.rs`, and 10,000 fresh seeds pass (simulated).

**Attacked again.** Three of four ranks made a group behind a pending `MPI_Ibarrier`, with one of them 6 s late and a latency of 100 ms. The fourth was already in the parent's next broadcast or duplication, which the others entered at once.
All calls succeeded (measured). By reading, the request that a call blocked on earlier does no harm, since it counts only while it is still pending.

## Against `MPI_Wait`, `MPI_Waitall` and neighbourhood collectives

**How it showed.** The same, if the collective was nonblocking or a neighbourhood collective.

**Cause.** The engine judged a query by the one request that a blocking call had named. A wait for a list named none, and an exchange was not taken to need anybody.

**Fix.** A query only raises a flag. The caller's next look holds its own requests against the stuck waiters: any one if it waits for all, and every one if it waits for any. An exchange needs a waiter whose block has yet to match. The stored request is gone.

**Test.** `making_a_group_against_a_wait_for_a_collective_is_a_mismatch` in `tests/suite/collectives/mismatches.rs`, whose three jobs hang without the fix. `so_does_one_that_meets_a_wait_for_a_nonblocking_collective` and the two tests after it, in `crates/sim/tests/sim/create/invalid_arguments.rs`, also have valid programs that look alike.

**Left open.** An exchange that waits [by way of a third rank](../../tests/known/muster_meets_a_neighbourhood_collective/README.md), or only to send. The first needs a probe that follows the chain. In the second, credit that is on its way may yet end the send.
