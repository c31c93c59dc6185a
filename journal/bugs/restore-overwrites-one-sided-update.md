# A restore overwrote quicker ranks' accumulates

Found by a model that wrote none of the code, testing the resilient loop. Case: `restore_overwrites_one_sided_update`.

**How it showed.** A counter ended on 397 for 400.

**Cause.** Protecting stores only after a fault, and nothing ordered that before others' accesses.

**Fix.** A commit refuses a pass in which some rank has protected a window's memory, and some rank went from protecting to accessing with no collective. Holding such accesses back was rejected: it deadlocks a program that fills the window before it protects it.

**Test.** `an_access_that_a_restore_could_overwrite_is_refused` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** Such programs need a barrier, even if messages order them. One load of a flag in each access.
