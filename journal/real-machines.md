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

**The step grows with the number of machines,** where it should grow with its logarithm. For such links the cost model picks one round to all
55 others. On 16 machines the gauge priced a message at 12.5 us, but the step grows by about 650 us a machine. The likely reason is that the tunnel's
work on a message comes after the send has returned, where the gauge does not see it. No smaller radix was tried at this size.
The transpose's share of the link fell too, to 340 Mbit/s, for a reason that was not looked for.

## Faults, under load on 16x64

One run each (commit 0622520). The judge found every promise held in all four.

| Fault | Last error, s after it began | Going again, s | Who went on |
|---|---|---|---|
| Partition of 5 machines, machine 0 among them, from 11 | 6.79 | 13.0 | the 704; the 320 were refused |
| One machine can hear but not send | 6.94 | 7.7 | 960 |
| One machine frozen for 22 s | 6.78 | 7.5 | 960; the 64 were refused when they woke |
| Power loss, and a restart 8 s later | 0.59 | 0.9 | 960; the restarted machine was refused |

## What broke

Nothing in Shoal. MPICH's ranks raced for one port when all were given the same range, which our own page had advised.

## Not done

Nothing has run on more than 56 machines, since no larger set could be had. So at 512x64 these are unknown: the time to start, the
transpose, the flood, the errors and the shrink after a loss, and the memory. [flood.md](flood.md) expects the flooded
rank to stay within its 4 MiB. The run is ready: `init link steps=1000,120 sum transpose=48M flood=1,8 endure=240,0,1 steps=100,30 sum`,
with a machine lost once rank 0 prints `enduring`. It should first be rehearsed on 300 machines, for slow first packets.
