# The main job at full size, simulated

`make forecast` runs the production plans and engine in 32,768 ranks. The fault simulator could not: it holds real
bytes, on one thread. It is left as it was, and the forecast has a fabric of its own with no payloads and no faults.

## The model

The hardware is a `Machine` with the gauge's figures from [machine.md](machine.md): a hop of 63 us at 50 us of latency,
6.3 us a message, sockets at 4 GB/s, copies at 8 GB/s, 250 ns a signal. A node's interface takes 4.7 us a message, which is the
cost model's share, found on 8x3, 6x4 and 9x2. A pass, a counter and a row of a copy cost 50 ns, which is a guess. Nothing was adjusted
afterwards. Packets are 64 KiB. A node sends its small lane first, and the switch is first in, first out.

It leaves out shared cores, memory bandwidth, noise, TCP's own windows, loss, connecting, a shaper's burst and the model's own work.
So it says nothing of crowded machines, and its tails are too short.

## 512x64, 50 us, 100 Gbit/s (simulated)

| | Shoal | Doubling among nodes | Flat | Bar |
|---|---|---|---|---|
| 8-byte MIN: mean, p99 (us) | **280**, 332 | 573, 580 | 2,782, 3,079 | 300 |
| Its hops | **3** (8x8x8, 7 leaders) | 9 | 9 | 3 |
| 8-byte SUM, cyclic: mean, p99 (us) | 298, 355 | 612, 619 | 2,782, 2,792 | |
| Transpose alone, share of the link | **95.0%** (first 20 ms) | the same plan | 1.2% (first 10 ms) | 90% |
| Steps a second during one | **1,687** (first 20 ms) | 1,341 (first 10 ms) | no step ended in 10 ms | 1,500 |
| Those steps: mean, p99 (us) | 593, 1,025 (of 33) | 746, 888 (of 13) | | |
| That transpose's share | 96.4% | 97.8% | 1.0% | |

**Only the start of the transpose was simulated at this size:** 20 ms are 7.5% of its bytes, and the share is that of those 20 ms,
filling the pipeline included. With so few steps the p99 is the worst. `--first-ms 0` runs all of it; that run was abandoned on an overloaded
machine. The flat algorithms are bound by the interface's 4.7 us a message, and would do better on hardware with many queues.
Since these runs the flat all-to-all is not offered above 4,096 ranks, so at this size `make forecast` now pairs the flat allreduce with the streamed transpose.
The allreduce has 7% in hand, and 18 of its 21 messages a node wait for that same interface. A trial takes about 10 GB.

## What it found in the library

At first, steps during a transpose ran at 1,124 a second on 128x64, and the transpose at 46% of the link. No window or slab cured it: 24
pairs on 33x64 gave 34 to 55%.

1. **A few ranks unpacked everything.** In a round, every slab held the same part of its senders' runs, so it was all for the same
   three ranks. Each pair of nodes now starts at another part.
2. **A slab of 1 MiB keeps a rank for 260 us,** and every step needs every rank. Slabs are now at most 192 KiB.
3. **Slabs that are written at once share the link, and all arrive late.** Senders now keep to the order of turns, as many at once as
   fill the link. We took this for the main cause, and it is the least.

Simulated on 65x64 with three hops, first 12 ms, after the first cure. Steps a second, and the share of the link:

| Slab, KiB | Window 3 MiB | 4 MiB | 5 MiB | 5 MiB, senders not paced |
|---|---|---|---|---|
| 128 | 2,048, 75% | 1,897, 89% | 1,777, 89% | 1,629, 90% |
| 256 | 1,920, 64% | 1,729, 78% | 1,682, 89% | 1,554, 87% |
| 384 | 1,837, 56% | 1,755, 66% | 1,501, 78% | 1,535, 80% |

The window stays at 5 MiB. The flat all-to-all can no longer win among more than 256 ranks, whatever the gauge reads.

## Against measurement

Emulated on the testbed, whose queues are of the same kinds, with `tidal 1000 12 2`: 50 us and 2,500 Mbit/s unless stated, one run
each, just after heavy load. None of these layouts set any figure of the model. Each cell is simulated / emulated. The allreduce
was run with the library before and after the cures, which do not touch it, so its two figures show the noise.

| Layout | Allreduce, us | Transpose, ms | Transpose with steps, ms | Step during it, us | That step before the cures |
|---|---|---|---|---|---|
| 4x4 | 74 / 81, 110 | 122 / 124 | 122 / 129 | 163 / 311 | 403 |
| 6x2, 1 Gbit/s | 84 / 115, 120 | 170 / 173 | 174 / 177 | 190 / 426 | 502 |
| 5x3, 200 us | 229 / 229, 230 | 97 / 101 | 98 / 123 | 404 / 963 | 1,236 |
| 7,1,5,3 | 74 / 72, 120 | 161 / 162 | 161 / 166 | 293 / 324 | 286 |
| 7x1 | 87 / 82, 85 | 35 / 39 | 35 / 42 | 151 / 327 | 317 |
| 3x4, 5 Gbit/s | 69 / 65, 63 | 54 / 57 | 54 / 58 | 187 / 304 | 411 |
| 2,4,3,2,5, 100 us | 129 / 188, 128 | 141 / 141 | 140 / 157 | 569 / 408 | 506 |

Within 25%: both transposes on all seven, and the allreduce on six if the lower run is taken (on three for both runs). An earlier set of runs,
beside other work, was up to 25 times slower and is left out.

**The step during a transpose is not validated:** it is within 25% on one layout, and mostly half of what was measured. Without noise,
paced senders keep perfect step and the switch has no queue, which real ones do not manage. Before the cures, on 8x3 with 48 MiB, it
was 533 us against 468 measured, and 2,140 against 2,415 for the flat algorithms. So read the 1,687 steps a second as a best case.

## On slow, crowded machines (the cost model only)

At 512x64, 700 us, 800 Mbit/s and 32 ranks a core, with the default 8 us a message, an 8-byte allreduce takes radix 23x23 with one leader: 44
peers a node. The transpose is streamed in slabs of about 170 KB, and needs 32 s. An 8-byte allgather takes one round of radix 512, by 8% over
23x23: the model does not price the making of connections, which a call that is made once would not repay.
