# A machine that was cut off in an agreement ended with 16

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** With fatal errors, `MPIX_Comm_agree` on the smaller side of a cut ended that launcher with 16. docs/diagnosing.md gives 1 for a cut.

**Cause.** The error for no quorum has the class `MPI_ERR_OTHER`, so it counted as an error in the rank's own call.

**Fix.** It gets the status of a survivor.

**Test.** `a_job_that_is_cut_apart_in_an_agreement_has_status_1` in [exit_status.rs](../../tests/suite/launch/exit_status.rs). It was seen to fail without the fix.

**Cost.** None.
