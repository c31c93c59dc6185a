# The test of the rule for the status had never run whole

**Found by** reading the test. It cut only links that `shoal run` emulates, by the clock and not at the stage, and it left out a trial that was known to fail.

**Fix.** Each job has [a network of its own](../../tests/programs/launch_apart.sh), and each node an address. At the stage, the victim has the firewall cut its node off, for good or for 20 s. So all seven launchers are cut, and Hydra and `mpirun` have three nodes too.
The result is appended, so that two sides which both went on would show. Under `--machines` the two machines that recover must have status 0. The one that is cut off cannot hear of that.

**Result.** Of 490 jobs, two had status 0 and no result. Both were [the crash before `MPI_Init`](early-crash-had-status-0.md).
Its times showed two waits: [for a frozen node](frozen-node-held-its-launcher.md) and [for a dead job](respawns-waited-for-a-dead-job.md).
They also showed that the first cut stopped only UDP, since connections on loopback all come from one address. The model now binds them, and a cut before `MPI_Finalize` must fail the job.

**Not covered.** A cut parts the ranks and the launchers of `--machines`, but not the daemons of Slurm, Hydra or Open MPI. [slurm.rs](../../tests/suite/launch/slurm.rs) loses Slurm's own.
