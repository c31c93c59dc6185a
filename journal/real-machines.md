# On real machines

All figures here are **measured**, with [tests/fleet](../tests/fleet), on virtual machines of 2 cores and 8 GiB. Their traffic goes through
tunnels that use those same cores, and processors differ by up to twice between machines. Between two machines we saw a hop of
0.7 to 1.9 ms and 560 to 670 Mbit/s in one stream. So these runs show correctness and growth, and say nothing of 1,500 steps a second.

## Beside MPICH 5.0.2, on 16 machines

The same program and the same launcher, in turn (commit 0dda477). Two figures are two runs.

| | Shoal | MPICH |
|---|---|---|
| **2 ranks a machine:** step, mean (ms) | 6.0, 5.3 | 9.1, 9.6 |
| its median | 4.0, 3.4 | 5.7, 6.5 |
| its p99 | 20.5, 20.3 | 99.0, 59.7 |
| Transpose of 48 MiB (s) | 0.95, 0.84 | 2.01, 2.09 |
| Steps a second during one | 67, 66 | 42, 48 |
| That transpose (s) | 2.09, 1.82 | 1.67, 2.09 |
| **64 ranks a machine:** start-up (s) | 1.1 | 6.3 |
| Step, mean (ms) | 10.8 | 2,143 (4 steps) |
| Transpose of 1.5 MiB (s) | 1.95 | not done in 100 s |

MPICH spins, so the last three rows say more of that than of its algorithms. An earlier set of machines gave Shoal 7.0 and 7.1 ms a step,
0.72 s a transpose and 51 steps a second during one.

With one rank a machine a step took 2.7 ms, half that with two. Waiting ranks seem to take the cores from the tunnel. Five forced
algorithms all took 5.0 to 7.6 ms, so the choice is not the cause.

## Growth

| Layout | Start, s | Step, ms | 48 MiB transpose, s | Private KiB: median, worst | Shared MiB a node |
|---|---|---|---|---|---|
| 2x64 | 1.2 | 2.4 | 21.7 | 352, 2,396 | 31 |
| 16x64 | 1.1 | 9.9 | 30.7 | 384, 2,924 | 36 |
| 56x64 | 1.2 | 37.4 | 74.0 | 768, 2,212 | 27 |

At 16x64 the transpose put 790 Mbit/s through each link, which is more than one stream got. Four emulated nodes of 3 on each of the 16
machines were exact too: steps, the sum, a transpose and a flood.

## 56x64, with the loss of a machine

One run (commit fb520c6), with a hop of 1.2 ms and 414 Mbit/s in one stream. The 1,000 steps, the sum, the transpose and 3,583 early
senders of 8 bytes were all exact. A machine was then destroyed. The last of 3,520 survivors had its error 7.2 s later, all were going
again at 8.8 s, and the judge found every promise held. The flooded rank ended with 3,596 KiB and had up to 3,126 sockets.

## From 20x64 to 220x64

The same run, once each and in this order, with waiters that nap ([waiting](waiting.md#long-hops)) and the leaner [flood](flood.md).
The third (commit c52df8a) had a partition of 18 machines from 30 in place of the loss of one. The last was of ecd425c.

| | 80x64 | 20x64 | 48x64 | **220x64** |
|---|---|---|---|---|
| Hop, ms; one stream, Mbit/s | 1.3; 384 | 2.2; 364 | 1.0; 581 | 1.3; 600 |
| Start, s | 1.35 | 2.21 | 1.33 | 1.34 |
| 1,000 exact steps: mean and p99, ms | 40.9, 83.3 | 21.7, 68.7 | 22.9, 53.5 | 34.5, 86.8 |
| The sum | exact | exact | exact | exact |
| 48 MiB transpose, s | **not run: a false alarm** | 79.8, exact | 55.7, exact | 88.5, exact |
| Early senders, all exact | 5,119 | 1,279 | 3,071 | 14,079 |
| Last error after the fault; going again, s | 6.78; 8.50 | 6.79; 7.73 | 6.91; 13.14 | 7.41; 10.72 |
| Private KiB at the end: median, worst but rank 0, rank 0 | 736, 1,260, 2,048 | 640, 3,708, **4,880** | 1,504, 2,368, 2,908 | 1,344, 2,124, 2,800 |
| Shared MiB a node | 1.2 | 37 | 36 | 36 |
| The judge | one promise broken | all held | all held | all held |

On 80 machines a rank was [falsely accused](failure-detection.md#a-caller-in-the-kernel) while it prepared its buffers. All 5,120
shrank into one group and went on. The other three runs came after the cure. On 220, the transpose put 290 Mbit/s through each
link, and rank 0 took 7.2 s to receive its flood, where it had taken milliseconds on the smaller sets. We did not look for the causes.

**Rank 0 passed 4 MiB** on 20 machines. The figures are all of a process's anonymous memory, of which it had 772 KiB at the
start. The transpose added 3 MiB: by our reckoning a leader held one window as it arrived, and one that its sockets had yet to
take. [More ranks](forecast.md) have since come to share the slabs, and a large node's first ranks carry none. On 48 machines no
rank had more than 1,120 KiB after the transpose.

## Why the step grows

We first blamed the choice of one round to all peers, and the price of a message. Both were wrong. On 20 machines, one run each:

| Forced | Step with 1 rank a machine, ms | With 64 |
|---|---|---|
| Exchange in one round | 5.4 | 17.5; with 19 leaders 16.4 |
| Exchange, 5x4 | 6.0 | 17.4; with 4 leaders 16.4 |
| Tree in one level | 7.7 | 17.5 |
| Tree, 5x4 | 8.5 | 21.2 |
| The model's choice | | 15.3, 22.8 |

The algorithm hardly matters. The hosts kept 0 to 25% of these machines' processor time from them (`steal` in `/proc/stat`), and a
step waits for the unluckiest machine, so more machines are likelier to include a bad one. Six machines at a better moment took 2.6 to
3.1 ms. Polling made it worse, by starving the tunnel, and that is mended.

## Faults, under load on 16x64

One run each (commit 0622520). The judge found every promise held in all four.

| Fault | Last error, s after it began | Going again, s | Who went on |
|---|---|---|---|
| Partition of 5 machines, machine 0 among them, from 11 | 6.79 | 13.0 | the 704; the 320 were refused |
| One machine can hear but not send | 6.94 | 7.7 | 960 |
| One machine frozen for 22 s | 6.78 | 7.5 | 960; the 64 were refused when they woke |
| Power loss, and a restart 8 s later | 0.59 | 0.9 | 960; the restarted machine was refused |

## What broke

In Shoal: the false alarm above, and polling that starved the tunnel. MPICH's ranks raced for one port when all were given the same
range, which our own page had advised.

## At full size

512 machines could not be had, so each of 57 or 64 machines of 8 cores held 9 or 8 emulated nodes of 64: about 32,768 real processes, 64 or more to a core.
A hop took about 1 ms. Their memory allows a transpose of 12 MiB a rank, and not of 48. Every run is listed, in order.

### With the first design

At 0162ec0, with no fault injected.

| Ranks, machines | Start | One step (results exact) | Transpose | Shrink afterwards |
|---|---|---|---|---|
| 32,768 on 64 | 4.5 s | 85 ms | 384 B a pair: failed with "lost data" after 6.9 s | No rank returned in 270 s |
| 32,832 on 57 | 2.5 s | 56 ms | 88 B a pair: failed with "lost data" after 6.5 s | No rank returned in 150 s |
| The same, with `SHOAL_TIMEOUTS=off` | 9.8 s | 151 ms | 88 B a pair: unfinished after 104 s | |

### On the way to the second

| Run | Outcome |
|---|---|
| No fault, twice | Steps, the sum, the transpose (95 s in the first) and the halos were exact. Then **a false report of a broken link** in the column transposes: [too many first dials](membership.md#what-only-real-machines-found) |
| Three faults | The survivors' last transpose had run for about 150 s when we lost the run. We do not know whether it would have ended |
| Splits and a flood, at 7577fd8 | All held. Rows took 1.2 s, columns 10.4 s, and the flood 2.0 s |
| Three faults, at 7577fd8 | All held. Last error and stepping again: 7.6 and 9.1 s for the freeze, 7.1 and 9.2 s for the loss, 7.1 and 11.7 s for the partition |
| 1,000 uneven nodes and a partition, at 7577fd8 | The last error came at 6.9 s, and 25,238 of 33,031 went on to an exact transpose and halos. Then **a false report of a broken link**: too few sockets for probes |

A flood of 32-byte messages was cut to 8 bytes after the first run. Rank 0 received only 125 of the longer ones a second, and we have not found why.

### With the second

At bc290a1, on 57 machines with 9 nodes of 64 each: 32,832 ranks. 64 machines could not be had that day. These five runs were made one after another, and
the judge found every promise and bar held in each.

| With no fault | First run | Second | Third |
|---|---|---|---|
| Start, s | 2.7 | 2.2 | 2.3 |
| A step: mean and p99, ms | 48, 76 | 38, 73 | 34, 67 |
| The sum | exact | exact | exact |
| A transpose of 12 MiB a rank, s; steps during it | 54.8; 100 | 66.0; 120 | 58.3; 130 |
| A halo exchange, ms | 52 | 54 | 49 |
| Transposes of 1 MiB in rows and in columns, s | 2.8, 8.1 | 1.7, 8.3 | 2.5, 8.5 |
| Two 8-byte messages from every rank to rank 0, s | 10.2 | 11.1 | 10.2 |
| Private KiB after the transpose: median, worst | 1,984, 3,108 | 2,048, 3,192 | 1,984, 3,320 |
| The same at the end | 4,096, 7,492 | 3,840, 6,604 | 3,776, 6,552 |

| In the middle of a transpose | Survivors | Last error, s | Stepping again, s | Healthy ranks lost |
|---|---|---|---|---|
| One machine frozen | 32,256 | 7.4 | 8.8 | 0 |
| Then 6 machines lost, with no word | 28,800 | 7.3 | 9.8 | 0 |
| Then 11 machines cut off | 22,464 | 7.0 | 11.1 | 0 |
| In the fifth run, 11 machines cut off from 1,000 uneven nodes of 33,031 ranks | 26,700 | 6.7 | 10.1 | 0 |

Times count from when the fault was in force, which took up to 0.4 s. The survivors of the three faults then made an exact transpose in 58 s.
Those on uneven nodes made one in 127 s, and went through the rest of the script.

**Private memory has grown.** After three rebuilds, each with a transpose, the median rank had 8 MiB, and on uneven nodes the worst had 14 MiB.
Channels keep their frames for resending, and pool the buffers; [a later trace](bugs/private-memory.md), on small jobs, found those pools and no leak.

## With datagrams, detours and forwarding

The data path has been rebuilt since those runs. One machine holds about 6,000 ranks, which leaves two questions.

1. **Is the new path exact at 32,768 ranks, with no false alarm?** Datagrams, detours and gateways have met only loopback and emulated links.
   Do 256-byte messages from every rank reach rank 0 in 10 s, and does the job outlive a frozen machine, a lost one and a partition?
   That takes 57 machines of 8 cores, the fewest whose memory holds the job.
2. **Does a job start, step and recover on 1,000 machines?** Emulated nodes share one kernel, one table of neighbours and one clock.
   That takes 1,000 machines of one core, for a few minutes.
3. The first run was twice as slow as those above. **Is that the code or the machines?** Release 0.1.0 takes turns with it on the same 57.

### The first 57 machines

At 6e7f6b1f, with 9 nodes of 64 on each: 32,832 ranks. A hop took 2.1 ms, and one stream got 807 Mbit/s. Every run is listed, in order, and every result was exact.

| Run | Build | Start, s | Step, ms | Halo, ms | Transpose, s | Rows, columns, s |
|---|---|--:|--:|--:|---|---|
| No fault | 6e7f6b1f | 3.6 | 90 | 139 | 97 for 12 MiB | 6.4, 17.1 |
| In turns | 0.1.0 | 3.1 | 67 | 74 | 26.5 for 2.8 MiB | 4.2, 15.8 |
| | 6e7f6b1f | 3.2 | 113 | 92 | 29.5 for 2.8 MiB | 5.3, 13.5 |
| | 0.1.0 | 3.9 | 106 | 99 | | |
| | 6e7f6b1f | 3.3 | 83 | 93 | | |
| Three faults | 6e7f6b1f | 4.7 | **494**, after them | | 95 for 12 MiB | |

So it was mostly the machines: the release is about as slow on them. The new path gains nothing at 72 ranks a core.
In the first run the flood of 256-byte messages took **4.7 s**, and that of two 8-byte messages 5.6 s. The judge found every promise held.
That run printed about 130 lines on detours and their ends, though no link was broken.

| In the middle of a transpose | Survivors | Last error, s | Stepping again, s | Healthy ranks lost |
|---|--:|--:|--:|--:|
| One machine frozen | 32,256 | 7.7 | 10.1 | 0 |
| Then 6 machines lost | 28,800 | 8.0 | 14.3 | 0 |
| Then 11 machines cut off | 22,464 | 8.5 | 17.3 | 0 |

That run showed three faults.

- **The judge found one promise broken.** 85 ranks waited over 2 s for the refusal of a collective on a closed group. Those that it listed were cut off.
  A collective first waits to learn whether its rank is still a member, and did so even where it would be refused either way. Now it does not.
- **The survivors' steps were five times as slow.** `shoal explain` shows that between hops of 2 and 4 ms the cost model went from two rounds among 351 nodes to one,
  which has ten times the packets. We did not record the plan, so that cause is inferred. A round now costs a hop more for every 64 peers.
- **The median survivor held 7.1 MiB.** Each communicator had a hash entry for each lost rank, and the lists that a shrink frees stayed in the heap.
  Lost ranks are now kept as runs, and the heap is trimmed after a recovery.

### 1,000 machines

One run of f84ba9f3, with two ranks on each machine of one core. A hop took 1.1 ms, and one stream got 310 Mbit/s. Every result was exact, and all 999 launchers that were left ended with 0.

| | |
|---|---|
| Start, from the last launch | 1.8 s |
| A step: mean and p99 | 27 and 74 ms |
| A transpose of 2 MiB a rank | About 15 s for the first, and 9.2 s for the survivors' |
| The survivors' last error, after one machine was destroyed | 11.3 s after the order to destroy it. Rank 0's call had waited 7.2 s |
| All 1,998 stepping again | 15.5 s after that order |
| Private memory at the end: median and worst | **5.5 and 6.3 MiB**, with up to 3,004 sockets |

**This run cannot show the 10 s.** The order took 22 s to be confirmed, and we do not know when in that time the machine stopped. Rank 0's last good step ended 4.0 s after the order.
The judge counts from the confirmation, so it found every promise held, but not its bar that the fault falls in a transpose. Rank 0 was in one when it had its error.

The network between these machines was not whole: its own monitor listed nine machines with missing links, to hundreds of others. Shoal announced 1,529 detours, and gave no error for them.
We did not match the detours to those links.

### The second 57 machines

**Are the three faults of the first set mended, and is the path still exact** with sends that make no copy, free receivers, and splits that gather nothing?
Each showed only at this size. The same two runs answer that.

A hop took 0.9 to 1.1 ms, and one stream got 504 to 550 Mbit/s. Every run is listed, in order. No result was wrong.

| Run | Build | Ranks, machines | Outcome |
|---|---|---|---|
| No fault | 65d64e77 | 32,832 on 57 | Steps of 86 ms, a transpose of 89 s and halos of 394 ms. Then **`MPI_Comm_split` hung** until the limit of 90 s |
| Three faults | 65d64e77 | The same | The judge found all held |
| Halos and splits alone | 65d64e77 | 22,464 on 39 | **It hung again.** `shoal status` showed that all had arrived |
| No fault | 4e5fd857 | 32,640 on 51 | The judge found all held |
| Three faults | 4e5fd857 | The same | **One promise broken:** 7 ranks waited over 2 s for a refusal |

The hang ended with the mend of [a deadlock](promise-checks.md#the-deadlock), which the check had just found on one machine. A split now alternates long and short reductions, as that needs.
[The benchmarks](../bench/README.md#at-full-size-measured) have the last two runs' figures. In the second run the last errors came after 7.0, 6.9 and 7.6 s, and all were stepping again after 9.1, 10.7 and 12.5 s.

| Fault of the first set | Now |
|---|---|
| 7.1 MiB in the median survivor | **Mended:** 2.6 MiB, and 4.2 at worst |
| 85 late refusals | None in one run, and 7 in the other. Those may have waited for a core, which 80 ranks shared. That was not traced |
| Steps of 494 ms after the faults | **Not mended:** 292 and 322 ms, where steps with no fault took 86 and 70. So the plan was at most a part of the cause |

Those steps follow a transpose at once. So do the slow halos: 139 to 394 ms after one, and 92 to 99 ms in runs with none before them. That suggests an after-effect of the transpose, and not of the faults.

**Splits have become slower here.** Two took 5.3 s, where gathering took 0.6 to 1.4 s on the first set. Each now makes several allreduces, and on these machines that costs more than the memory saves.

## Not done

No job of 512 nodes has had a link and 64 cores for each node, so its speed is only [forecast](forecast.md).
