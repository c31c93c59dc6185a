# An outage that heals fails a recovered job, on each machine that had lost its ranks

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** wrong status.

**Promise:** P95 ("launchers outlast it") and P103. docs/machines.md excepts a machine that the word "cannot reach", as when its neighbours "are silent for 8 s".
Here the word could reach it: the network has been whole for 20 s when the job ends.

**What happens:** Of four machines, one loses its only rank. The others shrink. Later the network is down for 10 s, which the job rides out. It finishes with success,
but the statuses are 0 0 0 137, so a script that collects them takes the forecast for failed. The last release has it too.
The record met it in 4 of its first 30 jobs, also after a cut of machine 0 alone, or of the waiting machine.

**Control:** With no outage, or `OUTAGE=6.8`, all have status 0.

**Cause:** `Survivors` in crates/cli/src/launch/machines/survivors.rs gives a link up for good after `STALL` (8 s), and `hear` never takes that back.
Yet `Tree::outlast_outages` keeps the same links open "so that the job's status still crosses them".

**Fix:** a neighbour that has answered since the ranks were lost may be silent for `SHOAL_OUTAGE_DEADLINE` more. An abort or `--timeout` ends the wait.

**Test:** `a_machine_that_has_lost_its_ranks_waits_out_a_silence_for_the_jobs_status` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost:** if that neighbour then loses power, the launcher waits so long before it exits with its ranks' status.
