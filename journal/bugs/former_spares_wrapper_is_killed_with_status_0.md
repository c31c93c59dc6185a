# The launcher kills a former spare's wrapper as it saves files, says nothing, and gives status 0

Found by a model that wrote none of the code.

**Symptom.** A wrapper saves its node's files after a crash. A spare takes a rank, crashes too, and the job finishes with a second spare. 30 s later the launcher kills the first spare's wrapper half way, and exits with 0.
It prints no word of that, since b5af02ea also removed the line "the job has finished without the ranks that are left".

**Promise.** P148. docs/recovery.md says that such a rank is killed, "but not its wrapper".

**Cause** (read). `has_running_worker` (cli/src/launch/rank_table.rs) covers only ranks that began as working ones and were never respawned. For any other, `finish_if_over` sends `Order::Finish`, which kills the wrapper too. So a respawned rank should have the same bug.

**Fix.** One rule serves every rank that a finished job did without: the launcher kills the process that called `MPI_Init`, and waits for its wrapper unless that is stopped itself. `has_running_worker` is gone.

The same mistake was in three more places. The healthy wrapper of a rank that stayed stopped was killed with it. Under Slurm, `mpiexec` killed every lost rank's wrapper after 30 s.
And a respawned wrapper that was slow to start its program was killed, so that its child counted as left running, and the job had status 1.

The first version gave the proxy 0.5 s to see a stopped program die, and on a crowded machine killed the wrapper after all. It now gets 8 s.

**Tests.** The first four in [wrappers.rs](../../tests/suite/launch/wrappers.rs). Each was seen to fail without the fix.

**Cost.** A job lasts as long as such a wrapper does. Slurm's tasks send one more kind of record. Under Slurm a program that is still stopped or cut off is killed with its wrapper, since `srun` kills whole tasks.

**Last release.** The same.
