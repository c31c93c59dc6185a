# PMIx: a rank is connected only during start-up and in an abort

`srun --mpi=pmix` and Open MPI's `mpirun` were refused, and many sites make the first their default.

| Question | Chosen | Rejected |
|---|---|---|
| Which library | `libpmix.so.2` at run time: the file that the nearest ancestor has mapped, or else the loader's | Linking it, which every site would then need. The loader's alone: Open MPI's wheel keeps its copy in a private folder |
| How long to stay connected | Until start-up ends. An abort connects again | To the end. Slurm's plugin ends the whole step when a connected client dies, so nobody could recover. The library's thread would also count as the program's |
| Deadlines | Each call runs on a thread of its own, and the caller waits with a deadline | The nonblocking calls. They need callbacks, and `PMIx_Init` has no such form |
| A launcher's only task | Stays a job of one, and loads nothing | Connecting, which would break such programs where the library is missing |

## What failed

The first version got each node's record from that node's lowest process, since the key names it. It passed under Open MPI's launcher on one node, by luck, and failed in all three
tests under Slurm. The record is put by the node leader, which is whoever came first, and PMI-1 had never asked who that was. Now each follower below its leader puts the leader's number.
Having readers try every process instead would cost a call for each rank of the job.

In an abort, every rank at first connected again and called `PMIx_Abort`. With 12 ranks and `recoverable`, Open MPI's launcher then hung in one run. Now only the rank that began the abort calls it.
That was the wrong guess: one of the next six runs hung too, with only the stopped rank left. Both hangs came at a load of over 100, and twelve runs at a lower load all ended.
We first blamed the 2 s that the abort has to connect again. But the launcher's event loop is blocked on a mutex in `libprrte`, and reaps nobody.
With 24 jobs at once, 19 of 192 aborts hung, and so did 2 of 72 jobs of `sh -c 'sleep 1; exit 7'`. Having the other ranks wait for the launcher's kill did not help: 20 of 192.
That third of the abort's test is now a test of its own, which CI ignores. It is a [known issue](../docs/known-issues.md).

## `mpiexec` in an allocation

It becomes `srun --mpi=pmi2`, which needs no library. Each task is `shoal task` with the whole command line, so colons, variables and binding use the same code as on one machine.
Translating them into `--multi-prog` and `--cpu-bind` would have been a second implementation, and does nothing where Slurm has no task plugin.
`srun` cuts its own command line at a bare colon, even after the program's name, so colons travel under another word.
