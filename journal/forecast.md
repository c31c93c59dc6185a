# The main job at full size, simulated

`make forecast` runs the production plans and engine in 32,768 ranks. The fault simulator could not: it holds real
bytes, on one thread. It is left as it was, and the forecast has a fabric of its own with no payloads and no faults.

## After even pacing

No cost of the simulator's was changed. **A step beside a transpose is within 25% on nine layouts of ten,** and a step alone within 22% on all. The commands are those of the next section.
Each cell is simulated / emulated, the median of three runs of d0901e4a. The miss is again at 5 Gbit/s, where we suspect that the wire's thread is the limit.

| Layout | Step alone, us | Beside a transpose, us | Error |
|---|--:|--:|--:|
| 4x4 | 535 / 442 | 595 / 520 | +14% |
| 8x2 | 536 / 553 | 615 / 649 | -5% |
| 3x6 | 527 / 437 | 584 / 632 | -8% |
| 5x3, 200 us | 827 / 723 | 922 / 828 | +11% |
| 6x2, 1 Gbit/s | 622 / 516 | 673 / 742 | -9% |
| 7,1,5,3 | 522 / 437 | 604 / 633 | -5% |
| 12x1 | 569 / 496 | 646 / 684 | -6% |
| 4x5, 5 Gbit/s | 502 / 526 | 612 / 1,011 | **-39%** |
| 5x4, no priorities | 531 / 522 | 1,477 / 1,213 | +22% |
| 2,4,3,2,5, 100 us, no priorities | 623 / 624 | 802 / 737 | +9% |

| 512x64, 50 us, 100 Gbit/s; simulated, the first 16 ms | Steps a second | Before | Mean, p99 (us) | Share of the link |
|---|--:|--:|--:|--:|
| Bare steps alone | 4,811 | 4,813 | 208, 223 | |
| Beside a transpose, with priorities | 3,606 | 3,389 | 277, 373 | 96.9% |
| Without priorities | 2,544 | | 393, 657 | 93.2% |
| Whole steps alone | 1,583 | 1,584 | 632, 978 | |
| Beside a transpose, with priorities | 1,379 | 1,319 | 725, 992 | 89.4% |
| Without priorities | 869 | 556 | 1,151, 1,910 | 63.0% |

**The aim of 3,500 bare steps holds. That of 1,500 whole ones is missed by 8%,** and the link's 90% just. It would leave a step 35 us to lose, which is less than one slab's write. These are 13 to 57 steps, and a transpose's start flatters it.

## Checked again, after bursts

The testbed's costs now come from [a packet trace](bursts.md) on 6x4 and 4x3. The wire's thread takes 6 us and 0.38 ns a byte to hand a packet over, and stalls after each 64 to free them.
The shaper's timer costs a rank 10 us, and not 28: in the trace, computing beside a transpose took at most 15 us longer. With the other new costs and 28, the test of a step with long halos failed, at 1.17 where 1.15 is allowed.
On 6x4 the real step takes 1.3 to 1.5 times its time alone, so the simulator is still too kind there.

**A step beside a transpose is within 25% on eight layouts of ten,** and a step alone within 11% on all. None of them set a figure. Each cell is simulated / emulated, from one run of `forecast 700 24 1`
and of `--network testbed --mib 24 --first-ms 0 --compute-us 260 --spread 28 --halo-bytes 4096`, with priorities unless stated. The runs at full size below were not repeated.

| Layout | Step alone, us | Beside a transpose, us | Error |
|---|--:|--:|--:|
| 4x4 | 535 / 538 | 594 / 622 | -5% |
| 8x2 | 536 / 485 | 613 / 795 | -23% |
| 3x6 | 527 / 508 | 586 / 694 | -16% |
| 5x3, 200 us | 827 / 881 | 931 / 1,058 | -12% |
| 6x2, 1 Gbit/s | 622 / 586 | 673 / 726 | -7% |
| 7,1,5,3 | 522 / 557 | 594 / 675 | -12% |
| 12x1 | 569 / 539 | 654 / 956 | **-32%** |
| 4x5, 5 Gbit/s | 502 / 514 | 680 / 1,056 | **-36%** |
| 5x4, no priorities | 531 / 545 | 1,223 / 1,198 | +2% |
| 2,4,3,2,5, 100 us, no priorities | 623 / 642 | 764 / 848 | -10% |

## Whole steps

A step may now compute and exchange halos, cores are interrupted, the switch may have priorities, and ranks [pace](pacing.md) as real ones do.
A card takes 0.4 us for each message that it receives. It used to take the 3.2 us of the testbed's wire, with which a node's 130 halo messages alone would last 600 us.
That figure is a guess, as is the noise: 250 interruptions a second of 5 us, and computing that varies by 5%.

    make forecast FORECAST='--algorithms shoal --parts allreduce,both --compute-us 300 --halo-bytes 4096 --first-ms 16 --priorities'

| 512x64, 50 us, 100 Gbit/s; simulated, the first 16 ms | Steps a second | Mean, p99 (us) | Share of the link |
|---|--:|--:|--:|
| Bare steps alone | 4,813 | 208, 223 | |
| Beside a transpose, with priorities | 3,389 | 295, 459 | 97.5% |
| Whole steps alone | 1,584 | 631, 978 | |
| Beside a transpose, with priorities | 1,319 | 758, 1,245 | 89.5% |
| Without priorities | 556 | 1,798, 3,135 | 60.2% |

**The aims of 3,500 bare steps and 1,500 whole ones are missed.** These are 8 to 54 steps, the slow first ones among them. They were run with a slightly wider window than the final one.

**Checked against ten layouts that set none of its figures,** it has a step alone within 13% on nine, and the tenth run was disturbed. A step beside a transpose is within 25% on only
four, and the simulator is too quick on the other six. Each cell is simulated / emulated, from one run of `forecast` on the testbed, with priorities unless stated.

| Layout | Step alone, us | Beside a transpose, us | Error | That transpose, ms |
|---|--:|--:|--:|--:|
| 4x4 | 592 / 1,746 (median 731) | 639 / 1,381 | **-54%** | 215 / 289 |
| 8x2 | 461 / 506 | 514 / 1,201 | **-57%** | 118 / 174 |
| 3x6 | 586 / 566 | 625 / 843 | **-26%** | 216 / 210 |
| 5x3, 200 us | 867 / 870 | 1,145 / 1,448 | -21% | 153 / 222 |
| 6x2, 1 Gbit/s | 679 / 622 | 737 / 778 | -5% | 166 / 175 |
| 7,1,5,3 | 494 / 485 | 519 / 870 | **-40%** | 244 / 251 |
| 12x1 | 562 / 641 | 691 / 1,708 | **-60%** | 164 / 193 |
| 4x5, 5 Gbit/s | 487 / 535 | 750 / 1,382 | **-46%** | 235 / 289 |
| 5x4, no priorities | 584 / 576 | 1,031 / 1,242 | -17% | 207 / 210 |
| 2,4,3,2,5, 100 us, no priorities | 679 / 689 | 1,158 / 1,026 | +13% | 164 / 190 |

The real wire is [often late with a priority packet](pacing.md#what-bounds-it-on-the-testbed), and the simulated one never is. The rest of this entry is from before pacing.

## Bare steps at 512x64, 50 us, 100 Gbit/s (simulated)

| | Shoal | Doubling among nodes | Flat | Bar |
|---|---|---|---|---|
| 8-byte MIN: mean, p99 (us) | **252**, 266 | 591, 709 | 2,719, 3,126 | 300 |
| Its hops | **3** (8x8x8, 7 leaders) | 9 | 9 | 3 |
| 8-byte SUM, cyclic: mean, p99 (us) | 270, 283 | *612, 619* | *2,782, 2,792* | |
| Transpose alone, share of the link | **95.8%** (first 20 ms) | the same plan | *1.2% (first 10 ms)* | 90% |
| Steps a second during a whole transpose | **1,758** | *1,341 (first 10 ms)* | *no step ended in 10 ms* | 1,500 |
| Those steps: mean, p99 (us) | 569, 1,040 (of 548) | *746, 888 (of 13)* | | |
| That transpose | 312 ms: 82.5% of the link | *97.8%* | *1.0%* | |

Figures in italics are from the first model, which was too kind, and were not run again. The flat all-to-all is no longer
offered at this size.

    make forecast FORECAST='--algorithms shoal --parts both --first-ms 0'         # 24 minutes of processor time, 10 GB
    make forecast FORECAST='--algorithms shoal --parts allreduce,sum,transpose'   # 7 minutes

Each uses 8 threads unless told otherwise. On 8 cores that it shared, the first took 10 minutes and the second 2.

**The steps have 17% in hand, which is less than the model's error, and a transpose that shares the link with them does not reach 90%.**
Every step needs every rank, so it waits for whoever has just begun to write a slab, about 120 us. Then each hop waits for the longest of
512 queues. A wider window does not buy the link back: at 5 MiB the whole run gave 1,430 steps a second and 81.2%.

**The start of a transpose flatters it.** On 57x64 the link is 94% busy for 40 ms and about 86% from then on, with or without the engine's
timers. The likely cause is that nodes drift out of step, so that two send to one at once. No cure has been tried.

## The first model was wrong by half

It took its costs from the gauge. The allreduce and the transpose came out right, but a step during a transpose was
within 25% on one layout of seven, and mostly half of what was measured. It gave 1,687 steps a second at full size.

So each socket call, checksum and copy was timed inside the library, and each packet inside the testbed's wire, while
steps ran during a transpose on 6x4, 8x3 and 9x2, at 1 to 10 Gbit/s. What had been left out:

| | Measured |
|---|---|
| **The shaper's burst.** 96 KB leave at once, and so stand in the switch's queue, where the small lane cannot pass | A small packet waits there 160 us on 6x4 |
| **A slab is slow to write.** The gauge times 32 KiB that are in the sender's cache | 188 KB: 109 us and 24 for the checksum, not 47 |
| **The wire's thread** copies every packet, in both directions, and runs the receiver's TCP | 1.5 us out and 3.2 in, and 12 more for 27 KB. At 10 Gbit/s it is the limit |
| **Packets** are 27 KB, are read as they come, and each is acknowledged | 9 to 10 us a read |
| **The shaper's timer** interrupts a rank | Gaps of 28 us, which we put down to it |
| **Work varies,** so senders do not keep step | About 40% either way, judging by the deciles |

The service thread is not modelled: callers that step never leave the library for long enough to hand over to it.

[hardware.rs](../crates/sim/src/forecast/hardware.rs) has these costs. They are those of single calls, and none was fitted to the
time of a step. Plans are still made for the gauge's figures, as they would be. `--network testbed` has all six mechanisms. The
switched network of the full-size runs has no shaper, and packets of 63 KB. Its cards copy for nothing, but take the wire's time
for each message, one at a time. The rest of TCP's work falls on the ranks. **No such network was to hand, so that part is not validated.**

Still left out: shared cores, memory bandwidth, the clock's ticks and other noise, page faults, TCP's own windows, loss,
connecting, and the model's own work. So it says nothing of crowded machines, and its tails are too short.

## Against measurement

Emulated on the testbed with `tidal 1000 MIB 1`: 50 us and 2,500 Mbit/s unless stated, on 30 to 32 idle cores. Each cell is
simulated / emulated, the median of three runs. None of these layouts set any figure, and the model was not changed after
they were run. Both sides ran slabs of 192 KiB, where the link calls for them.

| Layout | MiB | Allreduce, us | Transpose, ms | With steps, ms | Step during it, us | Error | The three runs |
|---|---|---|---|---|---|---|---|
| 4x4 | 24 | 71 / 73 | 246 / 245 | 245 / 248 | 373 / 311 | +20% | 310 to 353 |
| 6x2, 1 Gbit/s | 16 | 81 / 84 | 228 / 230 | 232 / 235 | 419 / 433 | -3% | 428 to 438 |
| 5x3, 200 us | 24 | 225 / 230 | 200 / 200 | 196 / 204 | 764 / 628 | +22% | 578 to 822 |
| 7,1,5,3 | 24 | 73 / 72 | 323 / 324 | 324 / 327 | 296 / 255 | +16% | 249 to 293 |
| 7x1 | 64 | 95 / 84 | 186 / 188 | 227 / 195 | 430 / 405 | +6% | 402 to 420 |
| 12x1 | 48 | 126 / 114 | 150 / 152 | 196 / 163 | 505 / 510 | -1% | 508 to 513 |
| 8x2, three hops | 32 | 196 / 191 | 192 / 192 | 191 / 198 | 1,002 / 882 | +14% | 876 to 891 |
| 3x4, 5 Gbit/s | 48 | 68 / 71 | 223 / 220 | 231 / 225 | 496 / 370 | **+34%** | 312 to 436 |
| 2,4,3,2,5, 100 us | 24 | 125 / 126 | 281 / 282 | 281 / 285 | 568 / 423 | **+34%** | 403 to 426 |
| 4x5, 10 Gbit/s | 48 | 71 / 75 | 208 / 250 | 221 / 228 | 918 / 648 | **+42%** | 556 to 732 |

Seven of ten are within 25% on all four. The other three miss on the step alone, and the simulator is the slower. The traces
were taken beside two compilers, which may be why. For a row:
`make forecast FORECAST='--network testbed --layout 4x4 --mbit 2500 --mib 24 --first-ms 0 --algorithms shoal'`.

## What it found in the library

With the first model, steps during a transpose began at 1,124 a second on 128x64, and the transpose at 46% of the link.

1. **A few ranks unpacked everything.** In a round, every slab held the same part of its senders' runs, so it was all for the same
   three ranks. Each pair of nodes now starts at another part.
2. **A slab of 1 MiB keeps a rank for too long,** and every step needs every rank. Slabs were cut to 192 KiB.
3. **Slabs that are written at once share the link, and all arrive late.** Senders now keep to the order of turns, as many at once as
   fill the link. We took this for the main cause, and it is the least.

The second model showed five more.

4. **Too few ranks wrote at once.** Their number came from the gauge's rate, so while steps ran the link was half idle. It is now four
   times as large.
5. **Each hop of a step waited for a slab,** since the step's leaders wrote slabs too. The first eighth of a large node now write none.
6. **192 KiB and a header are four packets.** Slabs are at most 176 KiB. At 96, the interface's time for each message is the limit.
7. **With 12 peers only 12 ranks carried slabs,** and filled 65% of the link. Now as many do as the link needs.
8. **A window of 5 MiB was too wide for 512 nodes,** though not for 129. An all-to-all's is now at most 4.

Simulated on 129x64 with three hops, over the first 36 ms:

| Writers | Slab, KiB | Ranks spared | Window, MiB | Steps a second | Share of the link |
|---|---|---|---|---|---|
| 4 | 192 | 0 | 5 | 1,672 | 53% |
| 13 | 176 | 0 | 5 | 1,362 | 97% |
| 13 | 176 | 16 | 5 | 1,717 | 86% |
| 13 | 176 | 8 | 5 | 1,746 | 92% |
| 26 | 176 | 8 | 5 | 1,737 | 94% |
| 13 | 176 | 8 | 4.5 | 1,824 | 89% |
| 13 | 176 | 8 | 4 | 1,918 | 84% |

None of the last five cures has been timed on real links that fast.

## On slow, crowded machines (the cost model only)

At 512x64, 700 us, 800 Mbit/s and 32 ranks a core, with the default 8 us a message, an 8-byte allreduce takes radix 23x23 with one leader: 44
peers a node. The transpose is streamed in slabs of about 170 KB, and needs 32 s. An 8-byte allgather takes one round of radix 512, by 8% over
23x23: the model does not price the making of connections, which a call that is made once would not repay.
