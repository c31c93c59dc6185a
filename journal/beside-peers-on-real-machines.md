# Beside MPICH and Intel MPI on 64 real machines

**Question.** On 64 noisy machines with a core for each rank, 534e97cc had 0.65 of Intel MPI's speed over a leg. The testbed's noise shows a like loss, and no longer does after the mends. Do they work on the machines themselves?

**Why not on one machine.** The noise there is our guess at the real one. **The smallest cluster** is that of the first finding: 64 machines of 3 cores, for two ranks and the tunnel.

**Method.** [versus](../bench/testbed/versus) runs `forecast 100 4 1 100`, and the libraries take turns. Every run is listed, every answer was right, and all figures are **measured**.

## At 9ba35bfc: hardly

| Free links | 9ba35bfc | 8c0cde75 | Intel MPI | MPICH |
|---|---|---|---|---|
| A leg, s | 2.25, 3.03, 2.58 | 2.76, 2.82, 1.94 | 1.87, 2.47, 2.21 | 1.96, 2.46, 2.19 |
| A step alone, ms | 23.6, 26.4, 23.4 | 21.7, 34.5, 22.9 | 16.6, 24.9, 18.9 | 20.9, 21.2, 22.0 |

By medians that is 0.85 of the best peer's speed, and 0.79 before the mends, which is within the noise. Start-up read a hop of 0.6 to 0.8 ms and a message of 10 us, and a bare allreduce took 10 ms.

**The next question.** Where does a step's extra time go there: into the one round to 63 peers, into datagrams that are sent again though merely late, or into waiting awake?
Forced plans and counts of packets on the same 64 machines can tell. One machine has no tunnels to load.

## Forced plans and counted packets

A program of 100 to 120 steps with no transpose, on two fresh sets of machines. The second set's hosts were busier, and its Shoal was a draft build, which matters little in a step of 40 ms.
Packets are a machine's TCP segments and datagrams in a step, those of its tunnel included.

| A step alone, ms | First set | Second set | Packets | Second set, with ten times the loss timeout | Packets |
|---|---|---|--:|---|--:|
| One round of 64, the model's choice | 53, 31 | 53, 48, 57 | 693 | 55, 48, 46 | 424 |
| 8x8, one leader | 34, 23 | 42, 48, 38 | 208 | 39, 40, 37 | 137 |
| 8x8, two leaders | 38, 28 | | | 36, 40, 39 | 134 |
| 8x8, two leaders that nap | 31, 32 | | | | |
| 4x4x4, one leader | 19, 19 | 38, 54, 35 | 165 | 39, 38, 36 | 110 |
| Six rounds of 2 | 23, 24 | | | | |
| Intel MPI | 30, 22 | 35, 35, 39 | 104 | | |
| MPICH | 26, 28 | | | | |

**A step's time follows its packets, and not its hops.** Both of our earlier guesses were off: naps made no clear difference here, and the fault in a message's cost was not noise.
A send takes its rank 10 us, as start-up reads, but the tunnel's work is in no figure. One machine's round trip to 1, 8 and 16 others took 3.4, 11 and 17 ms at the median.

| Cause | Mend |
|---|---|
| The model took one round to 63 peers | A hop of over 100 us is made of software, so each message is charged a sixteenth of the excess, up to 100 us. 64 machines take 8x8, and 16 still take one round, which [was best on 20](real-machines.md#why-the-step-grows) |
| A datagram is acknowledged by the peer's next frame, a whole step later. The loss timer ran out after four round trips, so nearly all went by TCP as well | With round trips of 600 us or more, a process that has never lost a packet waits 32 of them |

**Not built.**

- Timing a round to many nodes at start-up, since its quartiles varied by twice between two starts. It was [built later](#timing-a-round-at-start-up).
- A timeout that follows the measured wait, or that doubles after each needless copy. A wait for another rank's repair would lengthen it, and so the next repair, without bound.
- Repair on the receiver's demand, which would send nothing for a peer that is merely late. The transport does not know whom a call awaits.

**The cost** (reckoned). Where a long hop is all wire, 64 nodes take two hops for one. A process's first loss on a long path is repaired eight times as late.

## With both mends: 0.90

A fourth set of machines, and four rounds. The build also has [batches](batches.md), so halos now go as datagrams too.

| Free links | Now | 8c0cde75 | Intel MPI | MPICH |
|---|---|---|---|---|
| A leg, s | 2.80, 3.09, 3.09, 2.48 | 3.96, 5.06, 2.76, 3.59 | 2.75, 2.41, 2.66, 2.65 | 2.78, 3.83, 2.81, 2.25 |
| A step alone, ms | 21.6, 30.9, 27.5, 27.3 | 40.2, 47.5, 27.6, 33.0 | 23.8, 19.4, 25.1, 23.7 | 32.4, 37.5, 24.5, 26.7 |

By medians the leg has 0.90 of Intel MPI's speed, where 8c0cde75 has 0.70, and 0.95 of MPICH's. **The aim of 1.0 is missed.** Slow links were not run again.
A step has 119 packets, where it had about 690 and Intel MPI's has about 100. Its allreduce is still 14 messages for Intel MPI's 6. In the first set 4x4x4, with 9, was the quickest of all, so a dearer message is the next thing to try.

## Timing a round at start-up

The round trips above grew by 0.9 ms for each peer, which is half of their hop, and the model charged a sixteenth. Charging half everywhere would be wrong where a long hop is all wire, so start-up now tells the two apart.
In a job of over 20 nodes with a core for each rank and a hop of over 100 us, process 0 times a round to seven other nodes, and takes off the trip to the farthest of them.

It had been left out since its readings vary by twice. But 64 nodes take 4x4x4 for any charge from a fifth of a hop to a whole one, so the charge is capped at half, and only its order matters.
The sixteenth stays as the least charge: start-up finds the tunnels idle, and one round to 63 peers is the dearest mistake.

| Emulated: 24x1, 700 us, on a busy host | Start-up read, us a peer | An allreduce before, ms | Now |
|---|---|---|---|
| Links that take 333 us for each packet (`--packets 3000`) | 315, 315, 315 | 9.0, 9.1, 9.1 | 5.0, 4.7, 4.9 |
| A plain wire | 2, 1 | The same plan | |

**The cost.** Start-up makes about 45 more round trips where it measures, and opens five more connections from process 0. Noise at start-up can buy a round too many, which on a plain wire takes half as long again.

## With the timed round: 0.96

**Question.** Does 4x4x4 reach 1.0, and what does Shoal gain on slow links? Only these machines have such tunnels.

Two fresh sets of machines, and draft builds. The fifth set ran 63481701's code by mistake, so it shows how much the sets differ: the code that had 0.90 above has **0.66** there.

| A leg, s | Shoal | With `tunnel=1us`, the old choice | Intel MPI | MPICH |
|---|---|---|---|---|
| Fifth set, before the timed round | 4.05, 5.50, 3.41, 5.22 | | 2.99, 2.41, 3.15, 3.63 | 3.59, 3.87, 4.06, 2.59 |
| The same, links of 20 Mbit/s | 10.8, 6.4, 6.4 | | 31.7, 33.2, and one cut off at 70 s for the whole job | 19.6, 17.6 |
| Sixth set, ef8402ef | 4.03, 3.53, 3.27, 3.36 | 4.16, 4.87, 3.60, 3.67 | 3.50, 3.12, 3.84, 3.00 | 4.48, 3.67, 4.18, 3.85 |
| Its step alone, ms | 44, 31, 38, 32 | 44, 42, 37, 34 | 31, 29, 32, 28 | 45, 36, 40, 27 |

By medians the timed round takes the leg from 0.84 to 0.96 of Intel MPI's speed, and was quicker in all four pairs. That is 1.17 of MPICH's.

## At 71ee9c5e: 0.75 on a seventh set

A release build, on machines whose steps took half as long again for every library.

| A leg, s | Shoal | Intel MPI | MPICH |
|---|---|---|---|
| Free links | 7.49, 4.95, 5.83, 5.28 | 4.60, 3.76, 3.53, 4.72 | 4.43, 4.42, 4.38, 5.41 |
| Its step alone, ms | 60, 46, 58, 45 | 46, 40, 47, 51 | 44, 41, 40, 48 |
| Links of 20 Mbit/s | 12.2, 12.4, 9.7 | 37.7, 33.4, and one whose job was cut off at 70 s | 20.2, 20.3, 19.5 |

**On slow links the aim of 1.5 holds:** 1.65 times MPICH's speed, by medians. Intel MPI was slower there than at the first finding, where its leg took 14 s, and so was MPICH, which once took 11.4 s. That is not explained.

**With free links the aim of 1.0 is missed:** 0.75 here, and 0.96 on the sixth set. One code had 0.90 and 0.66 on two sets, so this shows neither a gain nor a loss since ef8402ef.
Shoal's step beside the transpose is about the peers', and most of the loss is in the step alone. Its cause on these machines is still only partly known.
