# A cancelled `MPI_Isendrecv` was delivered

Found by a model that wrote none of the code, testing the real system.

**How it showed.** `MPI_Test_cancelled` said true, so the program sent again, and the message came twice.

**Cause.** Only the receive was cancelled, and its outcome stood for both halves.

**Fix.** `MPI_Cancel` refuses an unfinished pair, since either half may match while the other is being taken back. With `MPI_PROC_NULL` on one side the call is a plain send or receive, and can be cancelled.

**Test.** `cancelled_pair` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** A program that cancels such a request must use `MPI_Isend` and `MPI_Irecv`.
