# A program that recovered by a revocation and a `_from_group` call failed in `MPI_Finalize`

**Found by** a model that wrote none of the code, testing [the fix to finalizing](finalize-deduced-its-losses.md).

**How it showed.** A receive failed for a pause. The program revoked, went on in a new group, and got status 1.

**Cause.** Only a shrink or a rebuild made up for a peer that was given up.

**Fix.** A rank's own revocation also does, where its program has had the error. It does not for a completed send that was cut off.

**Test.** `revoking_makes_up_for_a_failed_receive_but_not_for_completed_sends` in crates/sim/tests/sim/failures/finalizing.rs.

**Cost.** After a broken link such a program must still shrink once.
