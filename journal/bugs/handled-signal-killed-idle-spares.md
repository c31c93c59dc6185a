# A signal that the program handled killed all idle spares

Case: `handled_signal_kills_idle_spares`. Found by a model that wrote none of the code, testing spares.

**How it showed.** The ranks handled SIGUSR2, and the spares died of it. The next crash failed the job.

**Cause.** A spare is still inside `MPI_Init`, and programs set their handlers after that.

**Fix.** While it is idle, a spare ignores SIGUSR1, SIGUSR2, SIGALRM and the real-time signals, unless it has a handler.
Requests to end have [a fix of their own](sigterm-killed-idle-spares.md).

**Test.** `an_idle_spare_outlives_a_signal_that_the_ranks_handle`, in `tests/suite/recovery/spares.rs`. It fails without the fix.
