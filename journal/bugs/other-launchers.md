# Survivors could not go on under Slurm and Hydra

Cases: `slurm_node_crash_stops_survivors`, and `hydra_kills_survivors`, which has since had [a fix of its own](hydra-killed-survivors.md).

**How it showed.** Under Slurm, both ranks of one of two nodes were killed, and the other node's shrink found no majority. Under Hydra with
`-disable-auto-cleanup`, one rank's crash killed the other ranks of its host.

**Cause.** A node's agent lives in its ranks, and only `shoal run` spoke for a node that had none left.

Hydra's part is its own. It kills a host's ranks when a child of its proxy dies of a signal. Measured with Hydra 5.0.2 and no MPI library at all,
`mpiexec.hydra -disable-auto-cleanup -n 3 sh -c '[ $PMI_RANK = 2 ] && kill -9 $$; sleep 1; echo went on'` prints "went on" for nobody. With `exit 137` in place of
the `kill` it does so twice. A process can neither catch its own SIGKILL nor the one that Hydra then sends to the others.

**Fix.** Under another launcher, each node's host starts a [witness](../../crates/shoal/src/init/node_monitor.rs), and hands it what it would hand a keeper.
Only the life words confirm a death, as before. The witness is no child of the program's, has none of its files, and stays in its process group.

For Hydra, the rank must not be the proxy's child. [shield.sh](../../examples/shield.sh) stands between them, and docs/recovery.md prescribes it.

**Test.** [other_launchers.rs](../../tests/suite/launch/other_launchers.rs). By hand, the survivors also went on in 3 of 3 runs with `proctrack/pgid`, with and without the wrapper. `proctrack/cgroup` was not tried.
There, with no wrapper, the witness races Slurm's clean-up, and if it loses the node is silent as before.

**Cost.** One sleeping process on each node of a job that has several, and two `exec`s in its host's `MPI_Init`. The time was not measured. No packet has changed.

**Attacked.** A second reader ended jobs of two nodes under Hydra by finalizing, an abort, a crash and a pause. No witness was left, also where ranks had sessions of their own,
and a paused node was not called dead. Five jobs in a row shared six ports. Hydra's fault is confirmed, by the same experiment and by its source: the proxy kills its ranks when `waitpid` reports a signal,
whatever the options.
