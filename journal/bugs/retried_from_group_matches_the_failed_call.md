# After a recovery, a `_from_group` call matched one that had failed

Found by a model that wrote none of the code, testing calls that make communicators.

**How it showed.** One rank's `MPI_Comm_create_from_group` failed in a pause, and the others skipped theirs. After a shrink, the repeated call succeeded on three ranks, and the fourth waited in it for ever.

**Cause.** These calls match only by their order on the job's communicator, which no recovery reset.

**Fix.** A rank whose call has failed says so as it enters the next agreement that has all the call's members. The decision then starts a new generation for the groups among its participants, and the generation is part of a call's address.
A call that is still waiting 2 s after its generation has ended enters the new one by itself. See `crates/engine/src/engine/create/generations.rs`.

Counting every recovery would be shorter, but would delay a valid program with no fault, whose call runs beside an agreement.

**Test.** `a_call_that_others_skipped_matches_none_after_an_agreement`, in `crates/sim/tests/sim/create/after_recovery.rs`.

**Cost.** One more flag in an agreement's packets.
