# `shoal status` calls a running job STOPPED, for a rank that was replaced

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** wrong diagnosis.

**Promise:** P154. docs/diagnosing.md: `STOPPED` means that "no collective waits for them yet", and ranks that nobody waits for come last, as `RUNNING, but`.

**What happens:** one rank of a node is stopped, left out and replaced by a spare. The job runs on, with a straggler. For as long as the old process exists, the verdict is "STOPPED: rank 1", which hides the straggler and would hide a slow link: 3 runs of 3. An operator has no sign that this rank is no longer in the job.

**Control:** if the rank is killed instead, the verdict is STRAGGLER.

**Cause** (read): `Gone` (crates/cli/src/status/activity.rs) is only for whole nodes, so a single evicted process keeps the state `Stopped`.

**Fix:** the agent reports such a process as left out, which ranks with the dead.

**Test:** `a_stopped_rank_that_was_replaced_does_not_make_the_job_stopped` in [debugging.rs](../../tests/suite/diagnosis/debugging.rs).

**Last release:** has it too.
