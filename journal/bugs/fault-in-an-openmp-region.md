# A hybrid model learnt only at its first fault that it could not recover

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A crash ended a job that had a spare.

**Cause.** No jump can leave an OpenMP region or another thread.

**Fix.** A job that can replace a rank refuses a collective or a receive there, unless it has asked for codes. Other jobs run as before.

**Test.** `a_call_that_a_fault_could_not_leave_is_refused_only_in_a_job_with_spares` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One load in each such call, and a call of `omp_get_level` in a resilient job with OpenMP.
