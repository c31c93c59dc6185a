# An answer that came late was taken for a new one

Cases: none. Both were found by reading, and staged by replaying one datagram (simulated).

**How it showed.** One member missed a decision, and the others forgot the communicator. A copy of its node's first promise then arrived, and it got another result than they had.
And a rebuild that had released a spare believed a copy of the old grant, so two rebuilds named the same spare.

**Cause.** A proposer that had forgotten an agreement began again at round 1, so it used a ballot twice. A grant did not say which request it answered.

**Fix.** A node remembers the highest round of all that it has forgotten, and starts above that. A grant echoes the time of its request.

**Test.** `a_promise_from_before_a_decision_does_not_have_it_made_afresh` and `a_grant_of_spares_that_have_since_been_released_is_not_believed` in `agent::tests::races`.

**Cost.** Protocol: a few bytes in each grant, and up to two in a ballot after days of agreements.

**Attacked** by reading only: rounds that grow with each forgotten agreement, a successor with a lower round, and grants that cross a change of the request. Nothing was found.
