# Starting under PBS and LSF

## The problem

34 of the 87 batch machines that E3SM and CESM list have no Slurm. There `mpiexec` refused, and a site had to keep another MPI for its launcher.

## Options

| Way | Verdict |
|---|---|
| One task for each rank, as with `srun` | These starters serve no PMI |
| PBS's `tm` and LSF's `lsb_launch` libraries | Each site's version would have to be linked or loaded, and none could be tested here |
| The starter runs `shoal run --machines ...` on each node, and gives its output and status | The shortest. But by their manuals, `pbsdsh` gives a task neither the script's variables nor its folder, and sends its output to the job's file, past any `>`. A lost node's status is the starter's guess |
| The starter runs an agent, and is trusted with nothing else | Chosen |

The agent's command line is three plain words, so it does not matter whether a shell splits them again. What to run is in a private file, and never comes by a socket, so Shoal still has no daemon that takes commands.
The secret is in that folder too, since a command line is public. Output, signals and the status go by one authenticated connection for each node. The launchers then meet as `--machines` always have.

## The status

A node that is lost says nothing, and the others may all exit with 0. That is right if the job has recovered from it, and wrong if it died after `MPI_Finalize` with a result unwritten.
So each launcher also names the nodes that the job has finished without. A lost node fails the job unless it is named. The connection has no timeout, or an outage that the ranks ride out would lose a node.

## Evidence, and what is missing

Only a stand-in has run: a script that gives a task as little as the manuals promise. The tests kill and freeze a node under it. No real PBS or LSF was at hand.

- `mpiexec` runs one starter for each node, and relays all output, with a thread for each. That has been tried on three nodes only.
- If its own node is lost, the job ends. A batch system ends the job then anyway.
- Hosts cannot be named for each program of a coupled job.
