# A respawned process gives up for good if the join directory's disk is full for a moment

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** a job that could recover ends.

**Promise:** P125 and P106: `--respawn` replaces a process that crashed. The customer: "carry on without" data that is not needed. The join directory usually shares its disk with the checkpoints, whose filling up is promised to end nothing.

**What happens:** the disk is full for 3 s, in which one rank crashes. The job admits the new process. That then says "a respawned process gives up: cannot write to SHOAL_JOIN_DIR ... No space left on device", exits with 0, and is never tried again. The job waits for `SHOAL_OUTAGE_DEADLINE` and fails: 3 runs of 3.

**Control:** with room on the disk, the job finishes.

**Cause** (read): `Ticket::present` in crates/shoal/src/init/ticket.rs fails if it cannot write `node-N`, after the admission. That file only leads later newcomers and the tools to this node. The launcher takes the exit for an idle spare's.

**Fix:** the process says so and goes on. A thread tries to write the file every second.

**Test:** `a_respawned_process_that_cannot_leave_its_address_still_joins` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Last release:** has it too.
