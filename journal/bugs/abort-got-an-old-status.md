# An abort got the status of a crash that was over

Cases: `abort_has_status_of_a_recovered_crash`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `MPI_Abort` with 42 gave 137.

**Cause.** The launcher heard of recoveries only in `MPI_Finalize`.

**Fix.** A rank names them before it aborts.

**Test.** `an_abort_keeps_its_code_after_a_crash_that_the_job_recovered_from` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** None.
