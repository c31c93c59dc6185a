# A commit ended the job because a thread waited in `MPI_Probe`

Cases: `commit_refuses_a_thread_that_waits_in_probe`.

**Found by** a model that wrote none of the code.

**How it showed.** With a NetCDF file open, the first commit failed after 8 s, and said that a listener might be inside that library.

**Cause.** No thread was held inside Shoal, since flushing a parallel file needs the engine that it may be driving.

**Fix.** A thread that sleeps in Shoal is held, unless the process has ever opened a file by MPI for reading and writing. Such a process is still refused.

**Test.** `a_thread_may_wait_for_a_message_during_a_commit` in [buffers.rs](../../tests/suite/recovery/buffers.rs).

**Cost.** None.
