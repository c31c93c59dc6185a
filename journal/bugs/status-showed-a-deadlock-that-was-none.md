# `shoal status` reported a deadlock in a healthy job

Case: `status_shows_a_deadlock_that_is_none`. Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A rank in `MPI_Waitany` was shown in a cycle, though a computing rank could end its wait.

**Cause.** A rank was taken to wait either for messages or for one collective.

**Fix.** A rank that waits while it has a collective and anything else pending is no suspect.

**Test.** `a_wait_that_a_computing_rank_could_end_is_no_deadlock`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix.

**Cost.** A true cycle through such a rank is not shown.
