# The same plan in every start

**Problem.** On 4x4 over a kernel bridge, 10 starts of 12 chose an allreduce that takes 42 us where another takes 24. In 13 of 24 the transpose was staged, at up to twice the direct route's time.

Fifteen starts of 831c106 on one machine (2x8, 4x4 and 8x2 over the bridge, ranks bound, the other cores busy) measured:

| hop, us | message, us | socket, GB/s | copy, GB/s | fetch, GB/s | signal, ns |
|---|---|---|---|---|---|
| 8 to 16 | 16 to 25 | 3.15 to 6.3 | 16 to 40 | 8 to 31.5 | 160 to 315 |

There were four causes.

| Cause | Mend |
|---|---|
| The cores' figures vary more between starts than between kinds of server. Copy and signal move together, which suggests that they depend on whether the two cores share a cache | Each has a usual value, which a measurement replaces only if it is off by over four times |
| A message cost more than the hop that includes it. Over a bridge the sender's system call does the receiver's work too, and was doubled | A message costs at most a hop, and a hop of up to two messages counts as one |
| Three quarters of each message were charged to the node's one interface, so several leaders gained nothing. That had been fitted to the emulated wire | The interface takes no longer than for a packet of 1,500 bytes at the link's rate: 4.8 us on that wire, and 0.12 us at 100 Gbit/s |
| Where the link set the pace, two variants of a transpose tied, and the one with more copies was listed first | The cores' time counts for a 64th even when it is hidden |

With the third mend alone, 512x64 chose one round of 511 peers, for the allreduce and the allgather alike. So each message of a round beyond the eighth still pays the old charge. That bound is reasoned, not measured.

**Timing the candidates at start-up** was considered and not built. It would choose by one more noisy measurement, so results would again differ between starts. It would also cover only the world communicator and
one size, and a trial of the transpose takes seconds.

The link's rate is still measured, and varied by 1.6 times on one layout. `crates/plan/tests/choosing.rs` holds the main job's plans over a range of three times.

## Twenty starts

The median step of each start, in us, emulated on 32 quiet cores. Each plan was forced twice.

| | Quickest | Median | Slowest | The best forced plan | The next best | Slowest, over the best plan's mean |
|---|--:|--:|--:|---|---|--:|
| 2x16 direct | 12.3 | 14.7 | 17.8 | 14.8, 14.0 | | 1.24 |
| 4x8 direct | 15.4 | 18.3 | 22.4 | 19.8, 18.1 | 31.9, 28.6 | 1.18 |
| 8x4 direct | 33.3 | 36.4 | 40.9 | 38.0, 34.6 | 40.6, 43.1 | 1.13 |
| 8x3 | 92.1 | 95.1 | 121.4 | 100.2, 95.7 | 112.5, 111.8 | 1.24 |

**The aim of 1.15 holds on one layout of four.** The choice is probably not the cause: 2x16 has only one exchange to choose, and spreads as widely.
On 8x3 the second slowest start took 100.1. We did not record each start's plan.

## Twenty starts again

The same, with [free receivers](free-receivers.md). The expected plan was forced three times, among the twenty starts, and one other plan once.

| | Starts that ended | Quickest | Slowest | The expected plan, forced | The other | Slowest, over the better plan's mean |
|---|--:|--:|--:|---|--:|--:|
| 2x16 direct | 20 | 13.7 | 15.9 | 15.2, 13.8, 15.5 | 14.6 | 1.09 |
| 4x8 direct | **14** | 16.5 | 19.9 | 17.9, 18.2 | 35.1 | 1.10 |
| 8x4 direct | **19** | 33.4 | 41.1 | 37.5, 38.9, 34.0 | 42.8 | 1.12 |
| 8x3 | 20 | 108.8 | 119.4 | 111.4, 120.2, 108.8 | 132.4 | 1.05 |

Every start that ended is within 1.15. **But eight runs gave no result in their 10 s, so the aim is shown on only two layouts.** Seven came in a row on 4x8, and one of those was forced.
We suspect the host: an hour earlier it had made each call take 40 ms for minutes, under the old plan and the new. We have not shown that.
On a fresh machine, 48 more starts of the three direct layouts each ended within 5 s. So did 126 of 3x4 on busy cores.
We then ran 80 starts of 4x8, 3x4 and 5x3 on 16 overloaded cores, printing their progress. 16 passed 10 s, each well into its steps, and all ended with right results within 29 s.
So starved cores alone give that symptom.

## The link's rate on a busy machine

Start-up took the best of three timings. Now it goes on until three agree within a sixteenth, for at most 24 timings or 250 ms.
These are starts of 2x2 under `shoal run` at 2,500 Mbit/s, in turn, with another process on each core:

| That process is busy | Right before | Range, MB/s | Right now | Range, MB/s |
|---|--:|---|--:|---|
| Half of the time | 2 of 15 | 160 to 400 | 11 of 15 | 250 to 315 |
| Nine tenths | 1 of 15 | 100 to 400 | 5 of 15 | 100 to 315 |
| Always, and there are about ten | 2 of 20 | 8 to 315 | 1 of 20 | 40 to 315 |

So **overloaded cores still give a wrong rate.** In the last row most starts also read the hop as 1 to 16 ms. A typical round trip now counts for at most twice the quickest,
which was not timed on a busy machine.
