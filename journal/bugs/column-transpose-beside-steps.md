# A transpose of columns hung beside small allreduces

Found by a model that wrote none of the code, testing the real system.

**How it showed.** `MPI_Ialltoall` of over 4 MiB of columns never ended while 8-byte allreduces ran, with no fault.

**Cause.** A reader counted fragments within the present part of a fetch, but pacing chose the length of that part anew at each try. When it shrank, a subtraction wrapped, and the owner ignored the vast request.

**Fix.** The reader keeps no count: each fragment is progress of the step itself. A request that no posting covers closes the communicator.

**Test.** `columns_beside_steps` in [delivery.c](../../tests/programs/delivery.c).

**Cost.** None.
