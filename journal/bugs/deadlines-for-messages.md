# Some waits for messages could never end

Cases: `wait_outlasts_finalized_peers`, `receive_has_no_settable_deadline`.

**How it showed.** After its only peer had finalized, a loop of `MPI_Test` went on for ever, and so did a receive from any rank beside an idle thread.
No setting ended two receives that waited for each other.

**Cause.** The first two were spared because the receive might be cancelled, or the thread might send. Only collectives had an age.

**Fix.** [deadlines.rs](../../crates/engine/src/engine/stalls/deadlines.rs) keeps the time since the caller began to wait or test. A wait whose peers have all left fails when the
process has started and ended no request for `SHOAL_DEADLINE`, with a warning after a minute. `SHOAL_MESSAGE_DEADLINE`, which is off by default,
limits waits for live ranks and the sleep of idle spares.
A loop of `MPI_Iprobe` that slept for over 0.1 s each time was not watched at all. Probes that go on for 2 s now count as a wait until they pause for 30.

**Test.** crates/sim/tests/sim/messages/deadlines.rs for the times, and tests/suite/failures/deadlines.rs for nine ways of waiting on real processes.

**Cost.** A program that for an hour does nothing but test a receive from a finalized rank now gets an error, even if it meant to cancel.
Each test and wait has one more branch, and a look in a hash table once any peer has left or the setting is on. Not measured.

**Attacked.** A second reader found a false error. A rank that sent all the time, and probed for a finalized rank in between, failed at the deadline as if idle:
a short send has no request. Sends now count (`a_process_that_sends_is_not_idle_though_it_probes_for_a_finalized_rank`), for one more store in each.
A rank that only computes between its probes cannot be told from one that sleeps, and still gets the warning and the error.
The promise in section 4 was compared with the old one, and covers all that it did.
