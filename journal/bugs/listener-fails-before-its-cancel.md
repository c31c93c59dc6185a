# A listening thread's wait failed before it could be cancelled

Found by a model that wrote none of the code, testing the real system.

**How it showed.** `MPI_Wait` ended a valid job once its peer had finalized.

**Cause.** Only a wait for all asked whether another thread could cancel the request.

**Fix.** Every wait for a request with a handle asks.

**Test.** `listener_outlasts_its_peer` in [interference.c](../../tests/programs/interference.c).

**Cost.** With several threads under `MPI_THREAD_MULTIPLE`, such a wait that nobody cancels warns after a minute, and fails only at `SHOAL_DEADLINE`.
