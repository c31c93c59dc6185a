# In a recovery by hand, a spare computed with its own variables

Cases: `spare_by_hand_has_other_settings`.

**Found by** a model that wrote none of the code.

**How it showed.** The sum was 3 for 102, with status 0.

**Cause.** A role was only the program, its arguments and its folder.

**Fix.** Without a keeper or `SHOAL_ROLE`, the variables count too. Handing them over was rejected: Python and wrappers have read them long before `MPI_Init`.

**Test.** `in_a_recovery_by_hand_a_spare_must_have_the_ranks_variables_or_its_role` in [spare_identity.rs](../../tests/suite/recovery/spare_identity.rs).

**Cost.** A harmless variable that differs bars a spare until it is named, and that shows only at the rebuild.
