# The Fortran library aborted if it had no memory for a section's copy

Found by a model that wrote none of the code, testing Fortran. Case: `fortran_copy_without_memory_aborts`.

**How it showed.** SIGABRT, with a message of Rust's that did not name Shoal.

**Cause.** The allocation could not fail.

**Fix.** It can, and the job ends with the name of the call and the size.

**Test.** `a_copy_for_which_there_is_no_memory_ends_the_job_with_the_cause` in [fortran.rs](../../tests/suite/interface/fortran.rs).
