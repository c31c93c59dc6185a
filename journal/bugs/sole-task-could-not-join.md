# Under PMIx, a node of one process could not join

Cases: `sole_task_under_pmix_cannot_join`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** `SHOAL_JOIN=on mpirun -n 1` was told that it needs a launcher.

**Cause.** A launcher's only task never connected.

**Fix.** It does if it has a join directory. A program's libraries are noted before the launcher's PMIx is loaded, or it would seem another program.

**Test.** `a_launchers_only_task_can_be_open_to_newcomers` in [pmix.rs](../../tests/suite/launch/pmix.rs).
