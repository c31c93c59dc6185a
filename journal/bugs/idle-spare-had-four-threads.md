# An idle spare had four threads

Found by [the audit](../../tests/audit/README.md), with seeds 2138, 2158 and 2178. 8e622f71 does not have it.

**How it showed.** [The budget](../../docs/capacity.md#files-threads-and-ports) is three threads a process.

**Cause.** [An earlier fix](sigterm-killed-idle-spares.md) gave each idle spare a thread that asks a working rank whether to obey a request to end.

**Fix.** That thread is gone. The signal's handler rings the service thread's alarm, and the thread that sleeps in `MPI_Init` [wakes and asks](../../crates/program/src/exit/appeal.rs).

**Test.** `an_idle_spare_has_no_more_threads_than_a_rank` in [spares.rs](../../tests/suite/recovery/spares.rs) counts four without the fix.

**Cost.** None.
