# A join directory that the machines do not share shows only at the first crash

Found by a model that wrote none of the code, testing launchers, spares and tools.

**Kind:** a stated rule is broken, start-up could tell, and the job is lost later.

**Promise:** P80: a bad setting is refused clearly. `SHOAL_CHECKPOINT_DIR` has such a check.

**What happens:** three machines get `--respawn --join-dir` on their own disks, as with a path in /tmp. The job starts without a word. At the first crash the new process "gives up: ... ticket: No such file or directory", and the job fails: 4 runs of 4.

**Control:** with a shared directory the rank is replaced.

**Cause** (read): only rank 0 touches the directory in start-up (`Ticket::issue`).

**Fix:** under `--respawn`, one process of each node reads the ticket in start-up, and `MPI_Init` fails if it is not this job's.

**Test:** `respawning_is_refused_at_once_if_the_machines_do_not_share_the_join_directory` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost:** a job with a join directory has one more barrier in start-up. The check was not tried on NFS.

**Last release:** has it too.
