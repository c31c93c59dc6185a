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
