# The resilient loop and its checkpoints

**Problem.** Making an 82-line Fortran model survive took 53 lines of ULFM. The documented recipe hung any model with a Cartesian
grid, since revoking a communicator does not revoke those made from it. The tidal example had 300 lines of recovery, and a check on every call.
Now `waves.f90` has 5 lines that a plain program lacks.

## Leaving the model

| Option | Verdict |
|---|---|
| Return codes, as ULFM | Kept for programs that ask for them: Python, Rust, C++, threads. The pass is spoiled at the first fault, so an ignored code commits nothing |
| Jump back into an `init` macro, as Fenix | Needs `setjmp` in the caller's frame, which Fortran cannot do |
| Call the model as a function and jump out of it, as Reinit | **Chosen.** It leaks what the pass had allocated |
| Forced unwinding | Not built. It would run C++ destructors, but those call MPI, and `noexcept` ends the process |

The library revokes *every* communicator of the process, and does not trace descent. That also covers the hidden ones of files and windows.

## Traps, and what closes each

| Trap | Answer |
|---|---|
| Forgetting to restore | There is no such call. Protecting restores |
| `integer :: step = 0`, or arrays set before the loop, and a fault before the first commit | First values are kept until a checkpoint is confirmed |
| A collective before the loop, which a spare would repeat alone | Refused, in runs without faults too |
| A name pasted twice | Refused. Moving an array takes a count of 0 first |
| A message across a commit | Refused. At first each rank only looked in its queues, which missed a message on the wire, one that a probe had matched, and a freed receive. Now the ranks sum their counts of sends and receives, for one addition a message |
| A one-sided access across a commit | The commit flushes every window. Refusing would have depended on timing. Images were also captured after the last collective, so a quick rank's next put could get into a slow rank's image. They are now captured before it |
| Yesterday's checkpoint, with the same command line and new input files | Resuming must be asked for. Automatic restart, as SCR's, would give a wrong forecast with status 0 |

Tests found three more in the first version. The errors of a failed pass's requests came back from `MPI_Finalize`, and so did those of its nonblocking writes.
And a message on `MPI_COMM_SELF`, which is never revoked, was received by the next pass: a wrong answer.

## Copies

A commit needs no agreement: a restore takes an inventory of what is left ([the design](../docs/design/checkpoints.md)). Parity over a set of nodes, as SCR's XOR,
would save about a third of the memory, but sends as many bytes, and makes a restore read the whole set. It was not built.

`bench/checkpoints.c` gives the cost of one commit of 48 MiB a rank as a share of 10 s, in a job whose transposes keep the link busy.
The floor is the time on the wire: at 2,500 Mbit/s, 4.8% with 3 ranks a node and 6.4% with 4, less whatever idle time the link had. The call itself takes 10 to 16 ms.

| Measured on 16 cores | Cost |
|---|---|
| 4x3, emulated link, as an alltoallv (**chosen**: it is paced) | 4.4% (one run) |
| The same, as plain messages | 5.0% (one run) |
| 4x3, the testbed's TCP at 2,500 Mbit/s | 4.3, 3.2 and 5.1% |
| 3x4, the same | 7.3% (one run). It misses the aim of 5%, and only sending fewer bytes could meet it |
| 4x4, TCP over a bridge with no limit | 1.6% (one run) |

With the image captured between the commit's two collectives, the testbed gave 4.4% on 4x3 and 6.4% on 3x4, which is the wire's floor (one run each, with CUBIC and bound ranks).
Compressing, or sending only changed blocks, was not built. Either would flatter this benchmark, whose state is all zeroes, while a step of a model changes nearly every word.

On a quiet machine of 32 cores, with priorities (one run each): 5.7% on 8x3 and 7.3% on 6x4, where the wire alone takes 4.8 and 6.4%. **Both miss the aim of 5%.** On 4x8 over a bridge with no limit it is 1.3%.
The call takes 22 to 30 ms. On 64 nodes there, the job stepped again 0.52 s after a crash and 7.7 s after a pause.

## Recovery

On 64 nodes of one rank, over loopback TCP on 16 cores, with 48 MiB a rank: stepping again 0.74 and 0.70 s after a crash, and 8.0 s after a pause.
The tidal model on 6 nodes of 2 kept its digest while 97 nodes were killed and 3 paused, in 60 recoveries.
Through 30 recoveries a survivor kept the same 44 descriptors and 80 mappings.

A recovery takes about a third of a second even with little data. When one of 8 nodes was killed every 0.3 s, all ranks that knew the run were gone before
a spare had learnt it, and the job failed. Spares could look on the disk, but could not tell their own run from another's.

## Slurm

`srun` reports the worst ending of any task. A wrapper that turns a crash into status 0 would complete a job in which every rank crashed.
So each task records its own success, `MPI_Finalize` lists the excused, and the script wants every task in one of the two.

A wrong guess: that `--requeue` brings the job back when its batch host is lost. With `--no-kill`, Slurm 22.05 only removes the node. The job then fails, or
after a loss of power runs on with no script. So a second step watches from three nodes, and calls `scontrol requeue` once Slurm has marked the host down.
