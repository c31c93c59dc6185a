# A replaced rank took its failed write along

Found by a model that wrote none of the code, testing the resilient loop. Case: `replaced_rank_takes_its_write_error_along`.

**How it showed.** The job succeeded with a hole in its file.

**Cause.** The error waited for `MPI_Finalize` in that process alone.

**Fix.** A commit refuses while one stands.

**Test.** `a_failed_write_is_not_forgotten_with_the_rank_that_made_it` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** The job ends at the next commit, and not at its end.
