# An even pace in place of bursts

**Problem.** After [bursts](bursts.md), a computing step on 6x4 with priorities took 1.47 times as long beside a transpose, and a leg was no shorter than the release's. We suspected the adaptive window.

**Method.** A build had some 25 switches, which it read again at each large call. So one job could run a hundred settings in turn, on the same cores. Where a table gives *effects*, each leg drew its switches at random,
and an additive model was fitted. Figures are emulated on the testbed with `--tuned`, on virtual machines of 32 cores, unless marked as simulated. Three of the four series met a busy host, in which a step alone took 620 us for 540.

## What the prototype does

A bare prototype has no credit, no guard and no repair. Each rank sends slices straight from its input, at an even rate that it is told.

| On the same wire | Step alone, us | Beside a transpose | Ratio | Aim |
|---|--:|--:|--:|--:|
| 6x4, computing; slices at any moment of a wait | 508 | 596 | 1.17 | 1.15 |
| With a budget for each wait | 498 | 619 | 1.24 | 1.15 |
| 8x3, bare steps; slices at any moment | 85 | 136 | 1.60 | 1.4 |
| With a budget | 85 | 128 | 1.50 | 1.4 |

**So it misses both aims too.** It spends 38 us of a core on a slab, sending and receiving, where Shoal spends 55. It never books ahead, and none of its slices is long.

A trace of every slice showed what Shoal did otherwise:

1. A wait was *overdue* about 25 us after its usual spread, and any slice could then start. That hit the steps that were late already.
2. Copies of 128 KiB took 40 to 80 us. They seldom fitted, so they ran at just those times.
3. A strand's turn could write two slabs where one fitted: 56 us, against 21.
4. The pass that took a step's message went on to read a slab.

## What each rule gains

Effects on 6x4 with priorities, from 140 legs whose mean was 472 ms, with steps of 811 us. The standard error is about 5 ms and 16 us.

| Rule | Leg, ms | Step beside, us | Its p99 | Taken |
|---|--:|--:|--:|---|
| Overdue only after 500 us | -10 | -56 | -327 | Yes |
| No slices while a leader gathers its node's values | -12 | -19 | -93 | With time to spare |
| Short reads must fit too | -8 | -21 | -164 | With time to spare |
| Short writes must fit too | +7 | -35 | -111 | With time to spare |
| 94% of the rate is booked | -5 | -29 | -102 | 95%, with time to spare |
| The link is booked for a frame less | 0 | -47 | +63 | Half a frame |
| Less caution: 0.3 deviations | -4 | +20 | -57 | Yes, for fast links' sake |
| A turn's slices must fit together | +2 | +2 | +118 | Yes: simulated, it adds 2 points of the link on 33x64 and 13x64 |
| Sending only in the step's last wait, the core of bursts | -3 | -51 | -302 | No: see below |
| A fixed window of twice the least; of five times | -4; +9 | +16; +68 | -100; +304 | No |
| Slabs that are not packed; carriers in turn | +1; +8 | +3; +13 | +13; +64 | No |
| Slabs of 17 KB; of 53 KB | +10; +25 | +23; +128 | +287; +338 | No |
| Waits predicted from the step's start | +12 | +2 | +38 | No |
| A hop's budget after the halo's sends; after the allreduce's | +9; +2 | +26; -2 | +168; +41 | No |

**The window was a wrong guess.** A rank has *time to spare* if its frames are short and its program computes. Beside bare steps on 8x3 the same rules made the transpose take 591 ms for 477.

Whole settings then took turns, in a later series. These are medians of eight legs on 6x4, with the best, and of five on 7,1,5,3,2,6 without priorities.

| Leg, ms | 6x4 | Cyclic |
|---|--:|--:|
| Before | 557 (447) | 498 |
| The new rules, with writes at any time | 520 (446) | 502 |
| With bursts as they were | 550 (427) | |
| With writes only in the last wait | 518 (438) | 490 |
| **With writes that must fit** | 464 (414) | 497 |
| **And credit for three computations** | 478 (408), with other small changes | 485 |
| No fitting of short frames, but two frames less booked | 535 (426) | 487 |

Those rows booked a whole frame less. The simulated link was then only 89% full, where a test demands 91, so the library books half a frame less. Cutting copies to 32 KiB was not resolved by itself: its series was void.

## Fast links

| 4x8 direct; medians of four legs | Leg, ms | Step beside, us | Its p99 |
|---|--:|--:|--:|
| Before; a step alone took 415 us | 228 | 693 | 1,909 |
| A pass gives way to the step's messages | 227 | 567 | 1,064 |
| Before, on another machine; alone 357 us | 240 | 780 | 7,024 |
| Giving way, and overdue after 500 us | 226 | 545 | 1,278 |
| **And shifts of a tenth, not a third** | 223 | 516 | 855 |

The mean includes the guard's pass of 21 ms, which is 52 us a step. The transpose now outlasts the 400 steps, where it ended after about 200, and the final wait does the rest at full speed.

Beside bare steps no slice fits, and a shift ended with the wait. Now the rank stays to its end.

| 2x16 direct; medians of three | Transpose, ms | Step beside, us |
|---|--:|--:|
| Before | 108 | 138 |
| The rules above | 161 | 62 |
| **A third, held to its end** | 83 | 113 |
| 200 us more than a tenth, held | 73 | 457 |

| Simulated: 100x64, 100 Gbit/s, whole steps, priorities, the first 16 ms | Step, us | p99 | Share of the link |
|---|--:|--:|--:|
| Before | 785 | 1,389 | 84.9% |
| Giving way, fitting together, overdue after 100 us | 713 | 1,304 | 85.0% |
| After 500 us | 676 | 1,060 | 85.3% |
| And no caution | 692 | 1,060 | 89.2% |
| Or 0.3 deviations, and shifts of 15% | 685 | 1,064 | 87.0% |

## As built

[The targets](bars.md#after-even-pacing-and-sends-without-a-copy) have the figures. On 6x4 a leg takes 417 ms where the aim is 387, and a step 1.22 times its time alone. Of that, the guard's pass is 0.03, and the prototype has 1.17.
On 4x8 direct the steps alone take 175 ms and a nonblocking transpose 74, so a leg of 264 hides nothing: the cores and their memory are the limit. Its p99 of 5 ms is far above the trials', and was not traced.
The cyclic leg's gain in the trials, about 3%, does not show against the peers.

## A slip

In d0901e4a short writes had to fit beside bare steps too, since their exemption was computed and never given to the pass. On 8x3 the transpose then took 590 ms, just as the trial of that rule had.
The simulator does not show it: its link is 94% full either way. It is mended. On 4x2 on a busy machine, in turns, that transpose took 268, 286 and 289 ms against 319, 742 and 330,
and the median step beside it rose from 310 us to 360. So the steps of 8x3 in [the targets](bars.md) are a little too good. In the trials, the mended rules gave 8x3 a transpose of 470 to 490 ms, with steps of 190 us with priorities and 390 without.

## Not built

- **The short path beside a transpose.** With the bulk work held still, a bare step on 8x3 took 10 us more than alone. That is all it could gain, of 90.
- **Shorter slabs where the switch has no priorities.** On 8x3, slabs of 18 KB gave steps of 313 us for 379, and a transpose of 481 ms for 470. With 9 KB they were 262 and 562. The library cannot tell which switch it has, and 6x4 loses by them.
