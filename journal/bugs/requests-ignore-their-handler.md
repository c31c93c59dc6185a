# `MPI_Parrived` and `MPI_Comm_iflush_buffer` ignored their communicator's handler

Found by a model that wrote none of the code, testing the real system.

**How it showed.** When the peer died the job ended, though the communicator had `MPI_ERRORS_RETURN`.

**Cause.** `MPI_Parrived` passed its error on with no communicator, and the flush's request belonged to `MPI_COMM_SELF`.

**Fix.** Both name their communicator.

**Test.** `requests_use_their_handler` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
