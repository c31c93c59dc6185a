# The simulator's oracle counts a revocation that was never made

Found by the soak at 71ee9c5e, with seed 5500720002371.

**How it shows.** A receive from a live rank that computes fails "14.9 s after it was due".

**Cause** (traced). A rank revokes, and is killed in the same turn. The kill bears the time at which the turn began, and the rank's report a slightly later one, so the simulator rightly drops the report: the rank has died inside the call.
The history also dates the revocation from the turn's beginning. `revoked_at` excuses that only if the whole node stops, and here a neighbour lives on. The library is right: a revocation that has been reported outlives its rank, as `a_revocation_outlives_its_rank_given_an_instant_or_a_survivor_on_its_node` shows.

**Fix.** The history also keeps the time at which the rank entered the call, by its own clock. No error is *due* for a revocation whose rank had been killed by then.
The simulator drops every report that is later than its process's end, and a report comes after the entry. So the oracle passes over only revocations that no library could have delivered.
One whose rank is killed any later counts as before, and so does every revocation as an *excuse* for an error. No soak with planted bugs was run.

**Test.** `no_error_is_due_for_a_revocation_whose_rank_is_killed_inside_the_call` runs that seed, which failed before.
