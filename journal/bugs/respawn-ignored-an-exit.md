# `--respawn` ignored a Fortran runtime error

Case: `respawn_waits_for_a_rank_that_exited`. Found by a model that wrote none of the code, testing Fortran programs.

**How it showed.** The rank exited with status 2, nothing replaced it, and the others waited until `SHOAL_OUTAGE_DEADLINE`.

**Cause.** Only a status over 128 counted as a crash.

**Fix.** So does any exit with a failure between `MPI_Init` and `MPI_Finalize`.

**Test.** `a_rank_that_exits_with_a_failure_is_respawned`, in `tests/suite/recovery/spares.rs`. It fails without the fix.

**Cost.** An error that comes at every try uses up the vacancies, as such a crash does.
