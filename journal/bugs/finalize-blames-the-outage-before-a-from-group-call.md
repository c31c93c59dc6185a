# `MPI_Finalize` failed for an outage that was over

**Found by** a model that wrote none of the code, testing [the fix to finalizing](finalize-deduced-its-losses.md).

**How it showed.** A repeated `_from_group` call and a sum succeeded as the network healed. Finalizing then called the other rank silent.

**Cause.** Data passed before the first heartbeat, and finalizing believed the stale view at once.

**Fix.** It fails for a silence on another node only once the call has lasted 2.5 s.

**Test.** `an_outage_that_has_only_just_ended_does_not_fail_it` in crates/sim/tests/sim/failures/finalizing.rs.

**Cost.** The error for a rank that was silent before the call comes 2.5 s later.
