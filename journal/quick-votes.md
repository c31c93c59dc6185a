# A vote with no fault

**Deleted**, for [two hangs and two split results](bugs/quick-votes.md). [quick-votes.patch](quick-votes.patch) has the code.

`MPIX_Comm_agree` took about a millisecond a node, since one agent talked to all others within a ration of packets. A recipe that votes on every leg would spend most of a large run voting.

A uniform outcome needs two rounds: one to learn the result, and one to learn that all hold it. So two allreduces are the floor.

| Option | |
|---|---|
| Two allreduces on the communicator | Not built. Agreements have a sequence of their own, so members may order them differently among the collectives |
| Two allreduces on a hidden duplicate | Not built. Every communicator would need one, with its shared memory, before its first vote |
| A tree of agents | Not built. Each hop would wake a heartbeat thread and save its state |
| Two-phase commit on a tree of the ranks, as ballot 0 of Paxos | Built. It needs one kind of frame and no request, and any doubt hands it to the agents |

Measured in microseconds, as the mean of 200 calls, in three runs each on 16 cores of a busy machine. The new code was an unoptimised build (opt-level 1, with assertions), and the old a release.

| Layout | Old agree | New agree | Allreduce in the new build |
|---|--:|--:|--:|
| 1x16 | 447 to 772 | 13 to 18 | 4 to 7 |
| 4x4 | 3,004 to 3,137 | 115 to 153 | 29 to 42 |
| 16x1 | 15,508 to 15,571 | 264 to 461 | 78 to 166 |

On 256x1, crowded onto those cores, the best of ten took 8 ms and of an allreduce 12, in one run.

## What went wrong
- The simulator's sweep passed, but 15 real ranks on one node hung within 200 votes. A parent ended its call only at the end of its pass, and a child on another core sent its next flags within that pass,
  which erased the result. A simulated pass is atomic, so only a test on real processes can see this.
- The simulated cost was first held to 8 barriers on every layout. On one node it is 9 (1.8 against 0.2 us), since a barrier there needs no frames. The test now counts a barrier as at least 1 us.

## What is left
A member that is over a second late sends all to the agents, at the old cost. To wait longer the tree would need stall queries of its own, to find the members that have left.
