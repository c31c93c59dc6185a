# A respawned process gives up for good if the join directory's disk is full for a moment

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/respawn_gives_up_on_a_full_disk) is expected to fail. No fix has been tried.

**Kind:** a job that could recover ends.

**Promise:** P125 and P106: `--respawn` replaces a process that crashed. The customer: "carry on without" data that is not needed. The join directory usually shares its disk with the checkpoints, whose filling up is promised to end nothing.

**What happens:** the disk is full for 3 s, in which one rank crashes. The job admits the new process. That then says "a respawned process gives up: cannot write to SHOAL_JOIN_DIR ... No space left on device", exits with 0, and is never tried again. The job waits for `SHOAL_OUTAGE_DEADLINE` and fails: 3 runs of 3.

**Control:** with room on the disk, the job finishes.

**Cause** (read): `Ticket::present` in crates/shoal/src/init/ticket.rs fails if it cannot write `node-N`, after the admission. That file only leads later newcomers and the tools to this node. The launcher takes the exit for an idle spare's.

**Suggested fix:** warn, go on, and write the file later. Have the launcher try again, after a pause, a respawn that failed for a cause that may pass.

**Last release:** has it too.
