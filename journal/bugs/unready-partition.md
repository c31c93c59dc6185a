# The loop hung on a partitioned send that was not ready

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** After one crash the survivors spun for ever.

**Cause.** Neither revoking nor cancelling ends a send that awaits `MPI_Pready`.

**Fix.** The loop makes it fail.

**Test.** `a_partition_that_is_not_ready_holds_up_no_recovery` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
