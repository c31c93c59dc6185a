# A failed pass's buffered send ended a job that had recovered

Found by a model that wrote none of the code, testing the resilient loop. Case: `old_bsend_error_ends_recovered_job`.

**How it showed.** `MPI_Buffer_detach` reported it.

**Cause.** The buffer outlived the pass.

**Fix.** A recovery attaches what was attached before the loop, empty.

**Test.** `a_failed_pass_leaves_no_buffer_attached` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** None known.
