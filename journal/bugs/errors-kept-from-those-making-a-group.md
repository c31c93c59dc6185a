# Calls that make a group kept errors to themselves

Cases: `group_creation_error_comes_late`, `invalid_argument_leaves_the_others_waiting`.

**How it showed.** A leader gave `MPI_Intercomm_create` an invalid `peer_comm`, or a rank gave `MPI_Comm_create_from_group` an invalid group,
and the others waited for an hour. So they did for a death behind a leader that computed, and for a pause behind a member that did. A null
pointer to agree or shrink left the others waiting for ever.

**Cause.** An invalid argument is announced by closing the communicator. These calls reach beyond it, have none, or go on when it is closed, and
the rank at fault may not know who waits. And the job's own group keeps only its first verdict, so later silence had to come by the muster's tree.

**Fix.** Those who wait say so: they send reminders (`compound/reminder.rs`). A rank that has rejected such a call answers one with bad news, in place of
its letter. That replaces closing the bridge. A leader that has not come answers with the failure of any group that it might bring. A member
whose own group has not gathered after 5 s gives up on any new fault outside it, and its part of the call goes on in the background. A muster
holds its members against the silent set and the announced broken links. A rank with an invalid argument takes part in an agreement, and closes what comes of it.

What stays in limit 8 cannot be known: nobody but a leader knows the other group, and a rank with an invalid group knows no members.

**Test.** `crates/sim/tests/reminders.rs`, and `nobody_waits_for_a_rank_that_has_left_a_call_for_an_invalid_argument` in `tests/suite/mismatches.rs`.

**Cost.** Two new kinds of frame. A stalled muster sends one on each edge every 4 s, and a stalled leader two a second. Nobody can say which group a
late rank will bring. So a connection of two healthy groups fails if a rank is over 5 s late, and a third communicator has failed since the last one was made.
A rejected call that nobody else made fails the next such call in which somebody waits for that rank.
