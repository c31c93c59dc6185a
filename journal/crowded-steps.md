# A step among 64 ranks to a core

**Problem.** On 16 real machines of 8 cores, each with 8 nodes of 64, a step took 156 ms for 20 ms of computing. The aims were 60 ms, and 0.5 ms of a rank's time on a core.
A step computes, trades four halos of 4 KiB, two of them with other nodes, and has an 8-byte allreduce.

**Method.** One job changed its plan, its transport and its scheduling from phase to phase, so all rows of a table had the same machines in the same minute. Each machine also timed its own part of each step.
Figures are **measured** there, in draft builds, with 15 to 60 steps for each. Like phases differed by up to a fifth.

## A step lasts as long as the slowest machine is busy

From its first rank's release to its last rank's halos, the mean machine took 98 ms, and the slowest 211. The whole step took 203. So hops hardly count, and nor does the order in which ranks run: the slowest machine has no idle time to fill.
Only less work helps. That machine lost a third to a half of its time to its host, and needed 24 to 32 ms for the computing alone.

| The least that a rank needs in a step | At ddb33aa3 |
|---|---|
| Two sleeps: one for the halos, one for the result. With the code around it, one costs about 0.1 ms, since caches and TLBs are cold | 11, when told the hop |
| Two packets, and at most two acknowledgements | Those, a copy of most, and a bare record for each connection and tick |
| For its host, 15 packets of the allreduce, in one crossing | About 150, in two |

## What each change gained

Told `hop=700us,link=260mbit`, and before [one-sleeper](one-sleeper.md).

| | A step, ms | A rank's time on a core, ms | Its sleeps | A machine's TCP segments and datagrams |
|---|--:|--:|--:|--:|
| Before: an exchange of 12x11 | 203, 240 | 1.27, 1.26 | 11.0 | 4,560 |
| A tree of 16x8 | 162 | 0.97 | 8.0 | 3,520 |
| **One node speaks for its host** | 164 | 0.94 | 7.7 | 3,720 |
| That, and no copies at ticks | 176 | 1.10 | 9.2 | 3,510 |
| Or a loss timeout of 400 ms | 176 | 1.03 | 7.9 | 4,480 |
| Both | 135, 139, 159 | 0.82, 0.84, 0.89 | 6.1 | 2,090 |
| **TCP with that timeout, in place of both** | 137 | 0.87 | 6.6 | 3,110 |

A bare allreduce took 31 ms with 12x11, 25 with one speaker, 30 and 32 with trees, 35 with speakers in 4x4, and 52 with an exchange of 16x8.

**The shape.** Start-up counts how many nodes in a row have one address. If several do, the model is offered [plans among the hosts](../crates/plan/src/pattern.rs), whose first and last rounds stay on a host and cost no hop.
16 hosts take one round and 64 take 8x8. A tree does nearly as well, but the model cannot see that, and it crosses the tunnel twice, which beside a transpose means two queues.

**The copies.** The loss timer and the tick each send an unacknowledged datagram again, so stopping one of them gains nothing. Datagrams with neither have the fewest packets, but a sender that computes would never repair a loss, and a dead connection would go unnoticed.
TCP gives up neither, and the kernel handles its acknowledgements without waking a rank. So from 16 ranks to a core messages go by TCP, with no loss timer until a packet has been lost.

We first sent the frames of collectives that way too. With 2% of packets lost, a bare allreduce on 8x16 then took 191 ms for 17 (emulated, one run each). They are few, so they keep their datagrams.

**Together with one-sleeper,** on a quieter set of machines, a step took 64, 66 and 68 ms, and a rank 0.54 to 0.56 ms, with 2.8 sleeps. The same set took 95 ms and 0.88 ms with one-sleeper alone. Computing alone took its slowest machine 16 to 21 ms.

## What failed

| On that quieter set, or as marked | A step, ms | A rank, ms |
|---|--:|--:|
| As it is | 64, 66, 68 | 0.55 |
| `SCHED_BATCH`, so that a woken rank preempts nobody | 69, 71 | 0.56 |
| That, with each node bound to a core | 81 | 0.57 |
| On the first set, where it took 135 to 159: slices of 100 us | 145 | 1.00 |
| There, slices of 20 ms | 130 | 0.84 |
| There, `SCHED_BATCH` for all but leaders, which have short slices | 130 | 0.84 |

Beside a transpose of 1.5 MiB, on a third set, a step took 312 and 337 ms. With slices of 100 us it took 324 if leaders had them, 372 if the ranks that carry slabs had, and 457 if both had, and the leg was no shorter (one run each).
A rank that preempts sleeps more often, and each sleep is work for the slowest machine.

Binding probably loses because the tunnel and the host take unequal shares of the cores. So the library leaves its caller's scheduling alone.

Half of a rank's overhead is in the library, spread evenly over 300 functions on 250 pages. Linking those next to each other took a rank from 0.33 ms to 0.37 (emulated; release builds that ran side by side on the same cores).
Running without address randomization gained nothing either.

## What stands in the way

With the window and the sleeps mended too, a step took 52 ms on a quiet set, and a rank 0.59 ms, so **the aim for a rank is missed** in drafts. A release needed an eighth less (emulated).
On the third set a step took 186 ms, of which the mean machine needed 83 and the slowest 172. On 64 machines it took 100 ms, and the same tenth of the machines was last in every step. Another 64 took 376 ms, over five steps.
**So the aim of 60 ms holds only where no machine is starved by its host.** A rank cannot be moved off such a machine within a step.

## The cost

- From 16 ranks to a core, the first message that a process loses waits for the kernel's 200 ms. Halos with no computing between them lose their datagrams too, which was not timed by itself.
- A communicator that has only one or two nodes of each such host still takes its nodes to be neighbours, and its small calls may cross the network three times for once. Machines with one node each are not affected.
