# The simulator's oracle counts a revocation that was never made

Found by the soak at 71ee9c5e, with seed 5500720002371.

**How it shows.** A receive from a live rank that computes fails "14.9 s after it was due".

**Cause** (traced). A rank revokes, and is killed in the same turn. The kill bears the time at which the turn began, and the rank's report a slightly later one, so the simulator rightly drops the report: the rank has died inside the call.
The history also dates the revocation from the turn's beginning. `revoked_at` excuses that only if the whole node stops, and here a neighbour lives on. The library is right: a revocation that has been reported outlives its rank, as `a_revocation_outlives_its_rank_given_an_instant_or_a_survivor_on_its_node` shows.

**Why it stays.** The history should date a revocation by the rank's own clock, and leave it out if the rank was dead by then. That loosens the oracle, so it needs a soak with planted bugs and a second reader.

**Test.** `no_error_is_due_for_a_revocation_whose_rank_is_killed_inside_the_call` runs that seed, and expects the complaint. `tests/run large-simulations` runs it.
