# An unchanged model outlives a node

Figures are measured on one busy machine with emulated nodes.

## The problem

Real models have restart files already, and nobody wants to rebuild one around a callback. With `--spares`, MITgcm just ended at a fault. A shell loop round the launcher does restart it.
But that cannot know whether a frozen node may still write, tell a fault from the model's own error, or leave out the node that failed.

[Keepers](keeper.md) know all three. So `--restarts` only gives any program a keeper, and what is left to decide is the command that runs before a restart: the *hook*.

## What counts as a restart

| Rule | Trouble |
|---|---|
| Each pass that fails is a restart, and runs the hook | Two nodes that fail a second apart use two restarts, and the hook runs twice with no start in between. One that moves logs or counts is then wrong |
| **A restart follows a start of the model** | Chosen. The keepers' vote says whether any had started it, and whether the hook has succeeded since |

If rank 0's keeper is lost before it has reported, nobody can know how far the hook got. It is then begun again on the spare, so a hook must bear that.
A hook that fails or outlasts `SHOAL_STARTUP_DEADLINE` ends the job. To go on would start the model from an old namelist, over its own results.
The first version ended the job with no word of that, since the crash that had led to the restart outweighed it as a cause.

A death by any signal is a fault, `SIGABRT` included, since the count bounds the harm. `MPI_Abort` and an exit are final.

## Holding the hook

A hook is a tree of processes that do not load the library, so [the gate](gate.md) cannot hold it. Its keeper cannot either, if that is what was frozen or killed.
So a *warden*, forked from the keeper, reads the lease's word. It stops the hook's process group while the lease has lapsed, and kills it when the keeper dies.
Killing at a lapse would be simpler, but a suspension of the job would then run the hook twice. A warden that is paused along with the hook races with it as both wake, which is left.

A test of this failed now and then: the old hook wrote after the job had finished. There were three holes.

| Hole | Mend |
|---|---|
| At the end the launcher kills a frozen keeper, and wakes all that is stopped below it, so that filters can finish. That woke the hook too, until the warden had seen the keeper die. This was the failure | The launcher kills what is stopped below a keeper in another process group |
| Only the warden killed the hook's children, and it may be slow, stopped, or killed with its keeper | The group holds a pipe of the keeper's, with `F_SETSIG` set to `SIGKILL`. The kernel kills it before anyone can learn of the keeper's death |
| The hook began before its warden was forked. A keeper that was frozen just then left it free for good | The hook's shell first waits for a line from the keeper |

The first guess was the `SIGCONT` that the kernel sends to a stopped group when it is orphaned. But the proxy adopts the hook, and is in the same session.

## The hook for MITgcm

The prototype counted the `.meta` files that were not empty, and set `nIter0`. Reading the model showed five ways in which that goes wrong.

| Case | What [the hook](../examples/mitgcm/before_restart.py) does |
|---|---|
| With `nTimeSteps`, the run would end later than asked | It keeps the end, in each of the namelist's forms |
| A rolling pickup (`ckptA`) is overwritten in place, so a torn one has its full size and an old, whole description | A piece counts only if its description is not older than its data |
| Each start overwrites `ckptA` first, even if it has just read that | It copies the pickup to a numbered one |
| A whole package or tile may be missing | The tiles must cover the domain, for every package that any pickup has |
| The directory may hold later pickups of an earlier experiment | It takes none from before `SHOAL_JOB_START`, which exists for this |

It does not know pickups in NetCDF, and cannot see a tear in a global file that several ranks write.

## MITgcm

The case is `tutorial_global_oce_latlon`, built from unchanged sources, on 3 nodes of 2 ranks, for 200 steps. The digest covers the 18 pickup files of the last step. Each row is one run.

| Fault | Went on from iteration | Status | Bits |
|---|---|--:|---|
| Node 1 killed | 20 | 0 | Same |
| Node 0 frozen, and woken 13 s later | 0; in a second run, 20 | 0 | Same |
| Rank 0 gets `SIGSEGV` just as it has written a pickup, with no spares | 60 | 0 | Same |
| Rolling pickups only. Node 0 killed, node 1 killed, node 2 cut off | 75, 115, 155 | 0 | Same |

The same objects were also linked with a port to the resilient loop, of 20 lines, which commits every 10 steps. Ports that forgot state had once ended on wrong bits with status 0.

| The port protects | Node 1 killed | `--rehearse`, with no fault |
|---|---|---|
| All state | Same bits, with no extra start | Finds nothing, and ends on the same bits |
| All but the two clock variables | [Refused](proof-of-recovery.md), with status 16 | Refused |
| All but one array, the last step's tendency of temperature | Refused. In another run the fault came before the first commit, and the bits were the same | Refused |

The refusal names 16 or 17 arrays that differ, since two steps spread the error everywhere. It says that state is missing, but cannot say which.
