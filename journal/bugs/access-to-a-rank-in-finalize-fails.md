# A passive access failed if its target waited in `MPI_Finalize`

**Found by** a model that wrote none of the code, testing windows.

**How it showed.** Nobody freed the window. A lock and a get failed with "finalized or freed the group without taking part".

**Cause.** Finalizing left a window's communicator like any other, which then retired and dropped every batch.

**Fix.** It does not retire while it has a server. The rank answers only that its program will send nothing more. That fails a wait for its signal or its lock, but not for its engine's reply.

**Test.** `a_rank_serves_its_window_while_it_waits_in_finalize` in tests/suite/files_and_windows/one_sided.rs.

**Cost.** None.
