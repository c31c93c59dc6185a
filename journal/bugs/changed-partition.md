# A partition that changed after `MPI_Pready` was delivered

Found by a model that wrote none of the code, testing the real system.

**How it showed.** The receiver got the changed data, and no call failed.

**Cause.** The buffer was summed only when its last partition was ready.

**Fix.** Each `MPI_Pready` sums its partition, and the sums are joined. A message that waits for credit keeps its guard.

**Test.** `changed_partition` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** Each `MPI_Pready` takes the engine's lock. A short nonblocking send that waits for credit is summed once more. Neither was measured.
