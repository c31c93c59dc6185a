# New spares for a running job

**Problem.** A job had only the spares that it began with. The test of 100 crashes needed 100 idle processes beside 8 that worked, and a repaired node was of no use until the next job.
[The design](../docs/design/joining.md) has the protocol. The options below were weighed by argument, and only the chosen ones were built.

## Who a newcomer is

| Option | Verdict |
|---|---|
| It takes the dead process's number, with a count of incarnations | Every set in the failure log would need the count, and "failed" would no longer be for ever. The proof rests on that |
| The job's tables grow | Layouts, sorted indices and a node's shared directory are fixed when they are made |
| Numbers are set aside at start-up | **Chosen.** A vacancy for 64 processes takes 3 kB of a node's directory. The price is a limit on joins, and on a newcomer's size |
| Those vacancies are in the job from the start, as silent spares | It needs the least code. But each would be pinged as a suspect for ever, and hold up a rebuild in the first 7 s. So the agents count only the admitted |

## Who gives out the numbers

| Option | Verdict |
|---|---|
| The user, as with `--machine` | A script that is run twice, or a machine with an old disk, makes two nodes with one number |
| Machine 0's launcher | It may be the machine that was lost, and Slurm has none |
| A file that is created exclusively in a shared directory | Safety would rest on the file system, and on nobody restoring that directory |
| The job's vote, which already evicts and enrols | **Chosen.** It is one more list in a proposal |

The addresses ride in the failure log, so whoever knows of a newcomer can reach it. Fetching them apart, as statuses are, would keep the log short, but needs a protocol of its own
and makes the first connects fail. The log drops the addresses of failed nodes. Its growth with the living ones is a known issue.

## How it finds the job

Asking a launcher would work only under `shoal run`, and only while one lives whose address the user knows. A directory works under any launcher, as Open MPI's `--report-uri` does, and the checkpoints need
a shared one anyway. Newcomers add their own addresses to it, since after 100 faults no founder is left.

## Traps

- A respawned process is a node of its own, but on the host of its old neighbours. Partners that are chosen by node number could put both copies of an image on one host. So they are chosen by the nodes' names.
- A launcher's numbers are no longer the job's, so the list of excused ranks means nothing to it. In an open job it hears only that the job has finished, and excuses whoever did not finalize.
- A newcomer that lacks `SHOAL_CHECKPOINT_DIR` would end the whole loop once it had a rank, and one whose `MPI_Init` fails would abort the job. The first is refused before it applies, and the second exits alone.

## What was run

| Trial | Result |
|---|---|
| `make hundred-faults`: 8 nodes of 2 and two spare nodes, on loopback TCP. 96 nodes are killed and 4 paused, each replaced by a launcher of its own | Both digests held, in one run each: the Fortran example through 49 recoveries, and the tidal model through 46 |
| Stepping again after a crash, on 16x1 with 48 MiB a rank (measured, two runs each) | 0.39 and 0.32 s with `--respawn` and no spare. 0.40 and 0.29 s with an idle spare |
| The simulator's seeds from 9500000000000 on | 1,215 of 1,215 passed |
| The history check's seeds from 14500 on | 30 of 30 passed |

Two failures were the tests' own. The history check's program first waited for spares on the wrong class of error. And the storm killed only one process of a paused node,
so that node's launcher waited for the other. In the tidal run those four were killed by hand, after the model had finished.

## An idle spare outlasted its job

In 2 runs of 18, a newcomer was still waiting a minute after the job had ended. Joining was not the cause. A node had been lost with a worker and an idle spare on it.
Only members are evicted, so that node never failed as a whole, and its last heartbeat went on saying that it worked. Other spares then waited out the outage deadline.
A silent node now counts as idle once all but its idle spares have failed. Evicting those too would cost the job its spares when the node is only paused.
A simulated test stages this with founders alone, and failed before.

## Under Slurm

A second batch job of one node joined at the first try. Two things were wrong beside it:

- A newcomer wrote the list of excused founders, so its own batch script excused its tasks of the same numbers. A job whose four tasks all failed after `MPI_Finalize` was COMPLETED. Newcomers now write no list.
- A job that is queued again after the loss of its batch host would have been refused for its own old ticket. The script removes that.
