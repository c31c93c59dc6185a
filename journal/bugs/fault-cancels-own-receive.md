# A fault cancelled another thread's receive from its own rank

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** `MPI_Wait` succeeded with stale data, or the job hung.

**Cause.** A fault ended all requests, also when its call returned a code.

**Fix.** Messages on communicators of one are then left until the pass has ended.

**Test.** `a_fault_that_is_returned_cancels_no_receive_from_oneself` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
