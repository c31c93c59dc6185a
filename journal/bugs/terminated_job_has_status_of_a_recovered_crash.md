# A job that SIGTERM ended got the status of a crash that it had recovered from

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The status was 139 and not 143, so a script that resumes only after 143 gave up.

**Cause.** The launcher heard of a recovery only at `MPI_Finalize` or an abort.

**Fix.** Ranks tell it at once. After a request to end, such a crash gives the status only if nothing else does.

**Test.** `a_terminated_job_does_not_get_the_status_of_a_crash_that_it_had_recovered_from` in [spares.rs](../../tests/suite/recovery/spares.rs).
