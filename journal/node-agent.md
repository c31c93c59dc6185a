# Running a node's agent among its ranks

**Problem.** Membership belongs to one agent for each node, but Shoal has no daemon, and any rank may be killed or stopped at any
instruction. The agent is also a Paxos acceptor, so it must never forget or fork. And the old signs of life were wrong in both
directions: an answer needed the engine's lock, so a long copy, a signal handler or a full standard error looked like a pause, and
a forked child kept a dead rank's listener open, so a crash looked like one too. [The design](../docs/design/agent.md) says what was built.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who beats | A third thread, which shares no lock | The service thread: it drives the engine, so it makes the long copies |
| How a death is seen | A robust futex that this thread owns | Pidfds: the holder needs one for each rank, they miss `exec`, and a pid means nothing in another namespace. A socket or a file lock: a forked child keeps it |
| How a holder is fenced | One word for both the lease and the saved state | Two words: a taker that stops between them leaves the lease with one process and the state with another. A mutex: a stopped holder keeps it |
| Where buffers lie | Allocated by need from a sparse arena, and mapped while read if far | Fixed places: two reports of 256 KiB and two states of 4 MiB for each of 2,048 ranks are 17 GiB of address space in each |
| Packets that wait for ARP | A spare socket, replaced when it fills | A larger buffer: stock limits allow 416 KiB, which two silent hosts fill. A socket for each node: 1,000 descriptors |
| A stranger's flood | A classic BPF filter on a tag from the secret | Checking seals alone: the queue overflows first, and the agent pays for each hash |
| A node's last death | The keeper resumes the agent | A refused connection: a firewall can forge it |

The block is a file of its own, and not part of the node's segment, because the keeper must map it too. Under `ulimit -f` the segment
is 16 TiB of System V memory, and a keeper may have 256 nodes.

## Numbers

Measured on one machine of 32 cores, which other work kept at a load of 40 to 360. So these are processor times, from the
scheduler's own counts over 8 s of allreduces, and not the slowdown of a step on a quiet cluster.

| Layout | A thread that only beats | The busiest holder |
|---|---|---|
| 4x4 | 0.005% of a core, 5 wake-ups a second | 0.10%, 27 |
| 2x64 | 0.005%, 5 | 0.14%, 23 |
| 512x1 | | 0.24%, 32 |

A process maps 1.25 MiB of the block at 64 ranks a node, and 9 MiB at 2,048. With reports of 200 bytes the block holds under 1 KiB for
each rank. A rank's private memory grew from 360 KiB to 400.

An empty job on one node of 2,048 took 5.5 and 6.5 s, against 6.6 and 8.0 before: the same, within the noise. But its time in the
kernel rose from 8 s to 13. Some of that is the third thread, and some is that each new view wakes every process of the node.

## What went wrong, or is left

- The agent takes a port, so `--ports` needs one more for each node.
- `TCP_SYNCNT` does not stop a new kernel from repeating a SYN each second for the first four. So only
  [four probes](bugs/slow-lossy-and-crowded.md) to a node are open at a time.
- A holder beats between turns. One that blocks in the allocator, because its program holds the address space for seconds, would
  look paused. The thread reserves 2 MiB of heap at its start, which covers all but a very large state.
- Other launchers give no last word. There a node whose ranks all crash is silent, and counts against the quorum.

## The crash report and `shoal status` move onto it

Both picked some rank of each node by rules of their own, wrote to that rank's UDP socket, and needed its engine's lock. So a
node whose only rank was in a long copy was said not to answer, and each speaker asked a ladder of up to 12 clerks every 50 ms.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who runs an inquest | The holder, outside `Agent`, with nothing saved | `Agent` itself: it would save 512 testimonies at every turn. The speaker, after seizing the lease: a process that may have a corrupt heap would become the Paxos acceptor |
| Who prints | The speaker | The holder: a full standard error would stop its beats |
| Who is clerk | The lowest node that the agent hears from | The ladder: it guessed what membership now knows |
| How a rank and the holder talk | Two trays in the block | UDP to the node's own socket: a job of one node needs no UDP. A socket for each rank: that is what was to go |

The four small leases stay in shared memory, since they must outlive a holder: ranks exit one by one, and each exit may move the agent.

Measured on one machine, with a counter in the kernel's firewall. Each run gave one report. 32,768 ranks were not tried.

| Layout | Cause | From the fault to the job's end | Packets of the inquest, for each node |
|---|---|---|---|
| 512x1 | Node 300 is killed | 1.4 s | 6.1 |
| 512x1 | Node 0 is paused | 8.5 s | 6.0 |
| 512x2 | All abort | | 6.0 |

The clerk and the reporter's node are one end of all those packets, about three each way for each node of the job. The budget
allows an error that much, and the job is ending. On the kernel's network, with 48 nodes and one frozen or off, the busiest 5 s of any node had 145 packets a second.

The live view of `shoal status` did exceed the budget, since a train of pings is up to 130 packets on the wire. Measured by `make budget`
on 8 nodes, in packets a second, for the busiest node other than the tool's own:

| | 1 communicator stalled | 1,000 |
|---|--:|--:|
| At first, with 1 rank a node | 755 | |
| With twelve trains in 6 s at most, 16 ranks a node, and one look straight after another | 181 | 379 |
| With one question for all of a rank's groups, and rests between looks, 64 ranks a node | 183 | 188 |

The tool's own machine sends every question, so its traffic grows with the job: up to 291 there. Pings also come on top of the agent's own share,
which is 44 here but can fill the budget in a stalled job of hundreds of nodes.

On the way a test failed under Slurm at a load of 260: the aborting rank gave the others only 0.1 ms for each process to exit before
it had Slurm kill them, so the status was 137. With them on a core shared by six busy loops, that happened in 5 runs of 8. It now waits
0.5 s, which was the upper limit before, and it happened in none of 8.
