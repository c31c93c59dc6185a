# Under `--respawn`, a script's second MPI program is refused

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** a valid job is refused, with advice that the user cannot follow.

**Promise:** P125 and P80. docs/recovery.md: on one machine `--respawn` "needs no directory". The launcher otherwise lets a script run several programs in turn.

**What happens:** `shoal run --respawn -- sh -c './prepare && ./model'` fails in every run, with no fault, once the first program has done its work: "another job has used /tmp/shoal-join-XXXXXX as its SHOAL_JOIN_DIR; give each job a new one". The user named no directory.

**Control:** without `--respawn` both run.

**Cause** (read): the first program's `ticket` stays, and `Ticket::issue` (crates/shoal/src/init/ticket.rs) refuses a directory that has one.

**Fix:** a later program of the same launch replaces the ticket.

**Test:** `a_script_may_run_a_second_program_under_respawn_whose_ranks_are_not_respawned` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Still open:** the later program's ranks are not respawned, and the launcher says so as it starts ([test](../../tests/known/second_program_is_not_respawned)). A launcher can run a script only from its start.
In `for day in 1 2; do DAY=$day ./model; done`, the new process would bring the first day into the second. To skip the earlier programs is no better: `./prepare > grid && ./model` would empty `grid`.
Both give a wrong result where there is now an error.

**Last release:** has it too.
