# Start-up and the launcher

All times are measured on one 32-core machine, while other builds ran on it. Each is the wall
time of the whole `shoal run`, for a program that joins its job, checks its directory and finalizes. The engine
is not started, so `MPI_Init` will take longer.

## Who shares a node
**Problem.** The launcher cannot be asked: `PMI_process_mapping` may be absent, and Hydra 5.0.2 writes wrong
ones. And a key for each rank, read by each rank, is a billion gets at 32,768 ranks.

**Design.** Ranks that reach the same abstract Unix socket are a node. That tests exactly what is needed, since
the node's memory is passed over that socket. Its name is a MAC under the job's secret, so jobs cannot collide,
and nobody else can take the name first. One rank of each node puts one record and gets all the others:
262,144 gets at 512 nodes, spread over the machines. A record takes up to 10 bytes a rank before base 64, and
continues under further keys where a value is too short.

Two things changed on the way, both on paper:
- The first plan had the host keep a connection to each guest from its hello until the directory was ready.
  That is 4,095 descriptors on the largest node. Guests now visit twice, and a test starts 250 ranks on a node
  with 32 descriptors each.
- The first plan had three barriers. A fourth keeps a quick node from counting a slow one's start-up as silence,
  tells the host when its guests have all been served, and gives `--fault` an instant to count from.

It was run under Hydra 5.0.2 (`PMI_FD` with 200 ranks, `PMI_PORT` with 3), a minimal launcher that places ranks
cyclically, and Slurm 22.05's pmi2 plugin (three slurmd on one machine, 360 ranks, records spanning keys). Those
runs were made by hand; `make test` has smaller ones under Hydra and Slurm.

## How many processes launch a job
**Problem.** A rank costs its parent three descriptors: 24,576 at 128x64, against a limit of 20,000 here and
1,024 in many places. And something must outlive a launcher that is killed, to clean up.

**Options.** Keepers, each the parent of some whole nodes and with its own copy of the PMI store. The only
question is how many ranks each takes. At 1000x4, which makes a million gets (two runs each):

| Ranks a keeper | Keepers | Time |
|---|---|---|
| 4,096 | 1 | 20.1 s, 20.3 s |
| 256 | 16 | 2.2 s, 1.9 s |
| 4 | 1,000 | 1.9 s, 1.7 s |

One event loop for everything would have fitted the descriptors at this size, and been ten times slower. A keeper
for each node is a little faster than 256 ranks each, but takes 2,000 more process ids, and more descriptors in the
supervisor than 1,024. So 256 it is.

| Layout | Running `true` | Joining (two runs) |
|---|---|---|
| 8x3 | 0.03 s | 0.03 s, 0.03 s |
| 128x64 | 0.44 s | 1.8 s, 1.5 s; 1.7 s under `ulimit -n 1024` |
| 1000x4 | 0.25 s | 1.9 s, 1.8 s |
| 513x8, random | 0.28 s | 1.1 s, 1.1 s |
| 1x4096 | 4.8 s | 6.7 s, 6.8 s |

A node is never split among keepers, which is why the last row is slow, and why a node of over 330 ranks needs a
hard limit above 1,024 files.

## When the launcher ends a job
During start-up the library has no detector yet, so the launcher is one: a rank that fails, ends while others are at
a barrier, or stays stopped for 8 s, ends the job with one line. Afterwards the launcher keeps out of the way, or no
program could recover. It knows the moment by a key that rank 0 puts before the last barrier. Programs linked to
MPICH never put it, so for them it behaves like any mpiexec, with no option needed.

Known gaps:
- It waits for an idle spare like any rank. The agents dismiss spares a minute after the last worker has fallen silent.
- If a keeper and its guard are both sent SIGKILL, the kernel kills the ranks, but not their children.

[Stopped ranks](bugs/stopped-ranks-killed.md), [output](bugs/launcher-loses-output.md) and [signals](bugs/launcher-signals.md) have pages of their own.

## Several machines
A barrier has two levels on one machine: ranks to keeper, keepers to supervisor. The third, among supervisors, is in
[machines.md](machines.md).

## Testing under Slurm
**Problem.** A test that starts slurmctld must not need root, munge or `/etc/slurm`, nor meet a real Slurm.

**Design.** Each job gets a cluster of its own, in new network, process and mount namespaces. Free ports on the
machine's loopback would have been simpler, but with `auth/none` any local user could then run commands as the tester.
The process namespace also makes "nothing is left behind" exact: whatever is in it and is no daemon is a stray. The
configuration is a strict site's (`KillOnBadExit=1`, `WaitTime=1`), so that the batch script's options are needed.
It ran as root and as `nobody`.

What was learnt, all measured on a busy machine:
- An abort could leave a stopped task running for ever. In one run at a load of 100, all others exited and the step was
  never cancelled. There were two races, and the logs do not say which was lost. The neighbours pass the abort back,
  on which the service thread could exit before the launcher was told. And the rank exited as soon as it had written
  `cmd=abort`, with its slurmstepd close behind. It now keeps the engine's lock, and waits up to 2 s to be killed.
- The paused node seemed to hang under `sbatch --wait`, and took 8 s under `srun`. Every other batch job took 10 s,
  whatever it did: `--wait` backs off between looks. The harness now asks `squeue`.
- After `MPI_Abort(7)` the job's status was 137, since Slurm kills the other tasks and reports the worst ending.

Not tested: munge, cgroups, other versions of Slurm, and a node that slurmctld itself declares down (`--no-kill`).
