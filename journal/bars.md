# The speed targets

## After the slip and the deadlock were mended

**15 of the 29 targets of `accept main` hold, and 2 of the 14 of `accept wide`,** with these runs of 4e5fd857 in place of their rows in the next section.
They are the runs that the host had disturbed, that the slip touched, or that had not ended. All are **emulated**: medians of three for 8x3, and one run of the rest.

| Run | Figure | Target | Now | Shoal (worst run) | Best peer |
|---|---|--:|--:|---|---|
| 8x3 express | Beside, mean | 1.4 | 1.85 | 219 (220) us | |
| | Transpose beside steps | 0.97 | 0.90 | 511 (513) ms | 458, Open MPI |
| | Step | 1.1 | 1.07 | 118 (122) us | 126, Intel |
| | Transpose | 1.0 | **1.02** | 435 (442) ms | 443, Open MPI |
| 8x3 | Beside, mean | 3 | 4.00 | 397 (401) us | |
| | Transpose beside steps | 0.95 | **0.96** | 470 (482) ms | 454, Open MPI |
| | Step | 1.1 | **1.18** | 99 (104) us | 117, Intel |

The p99 of the first run was not kept, and still counts as missed.

| Run | Target | Geometric mean | Least |
|---|--:|--:|--:|
| 6x4 sweep | 1.5 | **1.52** | 0.81 |
| 6x4 direct uneven | 1.2 | 0.80 | 0.53 |
| Cyclic direct uneven | 1.2 | 0.80 | 0.44 |
| 1x16 halos | 1.2 | 0.91 | 0.69 |
| 4x8 direct halos | 1.1 | 0.86 | 0.66 |

The plot's rows for halos and uneven traffic are still those of the earlier build.

## After even pacing and sends without a copy

**16 of the 29 targets of `accept main` hold.** This is a release build of d0901e4a, **emulated** by [the method below](#method): medians of three runs, in one set. Bold figures hold.
"Before" is f8c7ab23, from the next section. The host was busy during the first run, in which the best peer's step took 283 us for its usual 120. **So that run's three passes mean little:** on a quiet host the transpose beside steps would miss.

| Run | Figure | Target | Before | Now | Shoal (worst run) | Best peer |
|---|---|--:|--:|--:|---|---|
| 8x3 express | Beside, mean; p99 | 1.4; 4 | 2.48; 26.46 | 1.45; 8.67 | 209 (221) us | |
| | Transpose beside steps | 0.97 | 0.83 | **1.16** | 588 (609) ms | 680, Open MPI |
| | Step | 1.1 | 1.16 | **1.96** | 144 (288) us | 283, MPICH |
| | Transpose | 1.0 | 1.08 | **1.16** | 447 (506) ms | 519, Open MPI |
| 8x3 | Beside, mean | 3 | 3.95 | 3.56 | 330 (345) us | |
| | Transpose beside steps | 0.95 | 0.98 | 0.76 | 603 (641) ms | 457, Open MPI |
| | Step | 1.1 | 1.17 | **1.29** | 92.9 (98.5) us | 120, Intel |
| | Transpose | | | 1.16 | 431 (438) ms | 500, MPICH on UCX |
| 6x4 express forecast | Beside, mean; p99; longest | 1.15; 2; 20 | 1.47; 3.27; 19.20 | 1.22; **1.89**; **19.48** | 703 (861) us | |
| | Leg | 1.7 | 1.40 | 1.58 | 417 (473) ms | 658, Intel |
| | Step | 1.0 | 1.01 | **1.02** | 576 (587) us | 589, Intel |
| Cyclic forecast | Leg | 1.4 | 1.22 | 1.22 | 522 (565) ms | 636, Intel |
| | Step | | | 0.93 | 689 (854) us | 640, Intel |
| 4x8 direct forecast | Leg | 1.15 | 1.02 | 1.04 | 264 (264) ms | 275, MPICH on UCX |
| | Beside, p99 | 3 | 11.53 | 11.06 | 4.8 (5.8) ms | |
| | Step | 1.0 | 0.99 | **1.03** | 437 (506) us | 452, Intel |
| 1x24 direct | Step | 1.7 | 1.97 | **2.20** | 1.46 (1.49) us | 3.21, Intel |
| | Transpose | 1.05 | 1.23 | **1.10** | 34.1 (34.1) ms | 37.6, Intel |
| | Transpose beside steps | | 0.72 | 0.52 | 66.7 (77.0) ms | 34.5, Open MPI |
| 2x16 direct | Step | 1.4 | 1.24 | 1.32 | 14.0 (14.0) us | 18.4, Intel |
| | Transpose | 1.05 | 1.02 | **1.17** | 56.0 (56.0) ms | 65.3, Open MPI |
| | Transpose beside steps | | 0.36 | 0.71 | 96.2 (97.4) ms | 68.1, Open MPI |
| 4x8 direct | Step | 2.5 | 2.38 | **2.75** | 17.3 (21.8) us | 47.5, Intel |
| | Transpose | 1.05 | 1.01 | **1.28** | 63.7 (67.5) ms | 81.3, Open MPI |
| | Transpose beside steps | | 0.56 | 0.73 | 113 (125) ms | 82.9, Open MPI |
| 8x4 direct | Step | 2.5 | 1.86 | 1.84 | 34.2 (34.2) us | 63.0, MPICH |
| | Transpose | 1.05 | 1.00 | **1.27** | 66.4 (72.8) ms | 84.4, Open MPI |
| | Transpose beside steps | | 0.57 | 0.66 | 134 (143) ms | 87.7, Open MPI |
| 4x64 direct, 1,536 B | Step | 1.1 | 1.31 | **1.53** | 196 (222) us | 299, Intel |
| | Transpose | 2.7 | 3.42 | **3.54** | 9.7 (10.7) ms | 34.3, Open MPI with Bruck |
| | Transpose beside steps | | | 2.63 | 28.3 (33.4) ms | 74.5, Intel |
| 4x64 direct, 48 KiB | Step | | | 1.22 | 223 (228) us | 272, Intel |
| | Transpose | 1.3 | 0.83 | 1.10 | 188 (203) ms | 207, Intel |
| | Transpose beside steps | 1.0 | 0.71 | 0.90 | 266 (268) ms | 241, Intel |

Three things are worse. On 8x3 the transpose beside bare steps takes a quarter longer, through [a slip](even-pace.md#a-slip). On 1x24 it has lost too, which we have not traced.
And on 4x64 with 48 KiB, a step beside the transpose takes 8.3 ms with a p99 of 91, where Intel's mean is 2.0.

### Other work

**1 of the 14 targets of `accept wide` is shown to hold.** The set, of two runs each on d0901e4a, was stopped after 690 s, when only the sweeps had ended.
In its first sweep, Shoal and MPICH each gave no answer once in 120 s, and some of Shoal's small calls took milliseconds. We blame the host, but that build could also [deadlock](transposes.md).
The last four rows are from [an earlier build](swap-buffers.md#against-the-targets), without MPICH on UCX. The plot of that day was drawn from [these times](tuned.json).

| Run | Target | Before | Geometric mean | Least | Where |
|---|--:|--:|--:|--:|---|
| 6x4 sweep, which failed | 1.5 | 1.47 | 0.78 | 0.03 | Reduce, 8 B |
| 6x4 direct sweep | 1.5 | 1.22 | 1.38 | 0.81 | Reduce, 8 KiB |
| 1x24 sweep | 1.5 | 1.87 | **1.81** | 0.87 | Alltoall, 256 KiB |
| 6x4 direct uneven | 1.2 | 0.81 | 0.86 | 0.57 | Few neighbours |
| Cyclic direct uneven | 1.2 | 0.91 | 0.78 | 0.50 | Few neighbours |
| 1x16 halos | 1.2 | 0.76 | 0.96 | 0.64 | 8 B |
| 4x8 direct halos | 1.1 | 0.78 | 0.84 | 0.73 | 1 MiB |

### Against the release and the baseline

The three builds took turns, three times, on the same machine. Every run is shown.

| | d0901e4a | Release, 831c106 | Baseline, da8c0db |
|---|---|---|---|
| 6x4 express forecast: leg, ms | 421, 404, 405 | 454, 430, 465 | 477, 498, 511 |
| Step alone, us | 565, 567, 560 | 613, 555, 581 | 580, 532, 566 |
| Step beside | 709, 673, 682 | 805, 757, 835 | 1,046, 1,058, 1,100 |
| Its p99 | 1,031, 984, 1,033 | 1,228, 1,121, 1,365 | 1,922, 1,622, 1,675 |
| The longest, ms | **15.1, 18.9**, 10.7 | 10.7, 10.2, 11.3 | 2.9, 2.9, 6.5 |
| 8x3 tidal: step alone, us | 92, 95, 92 | 108, 106, 102 | 101, 101, 97 |
| Step beside | 296, 310, 296 | 513, 509, 470 | 462, 480, 461 |
| Transpose alone, ms | 431, 430, 432 | 435, 437, 437 | 477, 476, 464 |
| Transpose beside steps | **569, 597, 588** | 526, 538, 512 | 474, 492, 472 |
| 4x8 direct tidal: step alone, us | 13.6, 14.2, 12.0 | 24.4, 24.4, 25.4 | 20.0, 20.4, 20.9 |
| Step beside | 169, 127, 200 | 611, 674, 1,034 | 130, 136, 134 |
| Transpose alone, ms | 60, 67, 63 | 92, 92, 98 | 207, 191, 210 |
| Transpose beside steps | 98, 114, 96 | 137, 130, 133 | 237, 227, 228 |
| 4x8 direct forecast: leg, ms | 256, 248, 253 | 288, 288, 292 | 354, 356, 350 |
| Step alone, us | 418, 436, 431 | 448, 444, 507 | 432, 431, 432 |
| Step beside | 640, 619, 630 | 2,015, 2,134, 2,510 | 885, 890, 874 |
| Its p99, ms | 6.3, 4.6, 5.8 | 23.6, 19.9, 21.1 | 1.6, 2.1, 1.4 |

## After the short path and bursts

**10 of the 29 targets of `accept main` hold, and 1 of the 14 of `accept wide`.** This is a release build of f8c7ab23, **emulated** by [the method below](#method):
means of two runs for `main`, and one run of `wide`. Bold figures hold. "Before" is a23ef888, in the steadier of its sets. The two builds did not take turns.

| Run | Figure | Target | Before | Now | Shoal (worse run) | Best peer |
|---|---|--:|--:|--:|---|---|
| 8x3 express | Beside, mean; p99 | 1.4; 4 | 1.93; 4.90 | 2.48; 26.46 | 265 (349) us | |
| | Transpose beside steps | 0.97 | 0.96 | 0.83 | 586 (704) ms | 489 |
| | Step | 1.1 | 1.08 | **1.16** | 107 (107) us | 124 |
| | Transpose | 1.0 | 1.13 | **1.08** | 462 (493) ms | 501 |
| 8x3 | Beside, mean | 3 | 3.96 | 3.95 | 392 (404) us | |
| | Transpose beside steps | 0.95 | 0.96 | **0.98** | 463 (465) ms | 455 |
| | Step | 1.1 | 1.18 | **1.17** | 99 (100) us | 116 |
| 6x4 express forecast | Beside, mean; p99; longest | 1.15; 2; 20 | 1.83; 8.23; 18.98 | 1.47; 3.27; **19.20** | 851 (885) us | |
| | Leg | 1.7 | 1.14 | 1.40 | 484 (501) ms | 678 |
| | Step | 1.0 | 1.04 | **1.01** | 579 (596) us | 587 |
| Cyclic forecast | Leg | 1.4 | 1.08 | 1.22 | 540 (544) ms | 661 |
| 4x8 direct forecast | Leg | 1.15 | 1.03 | 1.02 | 279 (282) ms | 284 |
| | Beside, p99 | 3 | 13.12 | 11.53 | | |
| | Step | 1.0 | 0.91 | 0.99 | 479 (502) us | 476 |
| 1x24 direct | Step | 1.7 | 1.64 | **1.97** | 1.45 (1.55) us | 2.84 |
| | Transpose | 1.05 | 1.32 | **1.23** | 32.8 (35.9) ms | 40.4 |
| 2x16 direct | Step | 1.4 | 1.09 | 1.24 | 17.2 (18.7) us | 21.4 |
| | Transpose | 1.05 | 1.04 | 1.02 | 66.5 (66.8) ms | 68.1 |
| 4x8 direct | Step | 2.5 | 1.88 | 2.38 | 19.0 (19.2) us | 45.1 |
| | Transpose | 1.05 | 1.04 | 1.01 | 76.1 (76.2) ms | 76.7 |
| 8x4 direct | Step | 2.5 | 1.49 | 1.86 | 35.3 (36.7) us | 65.7 |
| | Transpose | 1.05 | 1.09 | 1.00 | 89.1 (91.6) ms | 88.9 |
| 4x64 direct, 1,536 B | Step | 1.1 | 0.53 | **1.31** | 250 (293) us | 328 |
| | Transpose | 2.7 | 3.53 | **3.42** | 12.5 (13.1) ms | 42.8 |
| 4x64 direct, 48 KiB | Transpose | 1.3 | 1.02 | 0.83 | 304 (308) ms | 252 |
| | Transpose beside steps | 1.0 | 0.51 | 0.71 | 451 (469) ms | 319 |

| Run | Target | Before | Geometric mean | Least | Where |
|---|--:|--:|--:|--:|---|
| 6x4 sweep | 1.5 | 1.44 | 1.47 | 0.81 | Reduce, 8 MiB |
| 6x4 direct sweep | 1.5 | 1.09 | 1.22 | 0.68 | Reduce, 8 KiB |
| 1x24 sweep | 1.5 | 1.18 | **1.87** | 0.89 | Alltoall, 256 KiB |
| 6x4 direct uneven | 1.2 | 0.67 | 0.81 | 0.50 | Hot ranks |
| Cyclic direct uneven | 1.2 | 0.79 | 0.91 | 0.48 | Few neighbours |
| 1x16 halos | 1.2 | 0.78 | 0.76 | 0.56 | 8 B |
| 4x8 direct halos | 1.1 | 0.77 | 0.78 | 0.68 | 1 MiB |

The leg's 1.14 was a slow set. Against that build's usual 522 ms, 484 is a gain of only 7%, and the release was published at 1.41.
A direct transpose beside bare steps has no target, and is far behind: 200 ms on 2x16, where the best peer takes 72 and all but stops stepping.

## After the new routes, pacing and datagrams

**7 of the 29 targets of `accept main` hold, and none of the 14 of `accept wide`.** At 0fea710, 1 and none did.
Two of the seven mean nothing: the step beside a transpose on 8x3 passed only because the step alone had a slow run.
With [a second set](#the-first-five-runs-again) of the five noisy runs in their place, 8 of 29 hold.

### Method

All figures are **emulated**, on [the testbed](../bench/testbed/README.md), on a virtual machine of 32 cores that ran nothing else but whose host has other tenants.
"Now" is a release build of a23ef888. Later commits were not timed, among them 49d2acbd and ec759ac3, which change the transpose's slots and credit.
`main` ran with `REPEATS=2`, so each figure is the mean of two runs, and one slow run moves it. `wide` ran once.
0fea710 ran once, two hours earlier, and only some of its figures were kept.

### The main job

"Beside" is the step beside a transpose, divided by Shoal's own mean step alone. Its target is an upper limit. Every other figure is a speed-up over the best peer.
Bold figures hold.

| Run | Figure | Target | 0fea710 | Now | Shoal (worse run) | Best peer |
|---|---|--:|--:|--:|---|---|
| 8x3 express | Beside, mean | 1.4 | 3.51 | **0.81** | 262 (264) us | |
| | Beside, p99 | 4 | 44 | 7.47 | 2,424 (2,651) us | |
| | Transpose beside steps | 0.97 | 0.63 | 0.88 | 583 (592) ms | 513, MPICH on UCX |
| | Step | 1.1 | | 0.73 | 325 (508) us | 237, MPICH on UCX |
| | Transpose | 1.0 | | **1.03** | 496 (504) ms | 512, MPICH on UCX |
| 8x3 | Beside, mean | 3 | 5.35 | **2.36** | 954 (1,335) us | |
| | Transpose beside steps | 0.95 | 0.58 | 0.56 | 1,014 (1,367) ms | 572, MPICH on UCX |
| | Step | 1.1 | | 0.32 | 404 (690) us | 129, Intel |
| 6x4 express forecast | Beside, mean | 1.15 | 1.78 | 3.04 | 2,049 (3,065) us | |
| | Beside, p99 | 2 | 9.2 | 17.72 | 11.9 (21.0) ms | |
| | Beside, longest | 20 | | 35.07 | 23.6 (35.7) ms | |
| | Leg | 1.7 | 1.06 | 0.72 | 1,033 (1,503) ms | 745, Open MPI |
| | Step | 1.0 | 0.86 | **1.09** | 673 (711) us | 737, Open MPI |
| Cyclic forecast | Leg | 1.4 | 1.20 | 1.00 | 743 (882) ms | 740, Open MPI |
| 4x8 direct forecast | Leg | 1.15 | 0.95 | 0.81 | 367 (429) ms | 297, MPICH on UCX |
| | Beside, p99 | 3 | 49 | 19.80 | 14.6 (18.7) ms | |
| | Step | 1.0 | | 0.66 | 738 (975) us | 487, MPICH on UCX |
| 1x24 direct | Step | 1.7 | | 1.64 | 1.96 (1.97) us | 3.21, Intel |
| | Transpose | 1.05 | | **1.32** | 30.4 (31.6) ms | 40.2, Intel |
| 2x16 direct | Step | 1.4 | | 1.09 | 22.4 (23.5) us | 24.4, Intel |
| | Transpose | 1.05 | | 1.04 | 67.8 (70.0) ms | 70.9, Intel |
| 4x8 direct | Step | 2.5 | | 1.88 | 28.8 (29.3) us | 54.1, MPICH on UCX |
| | Transpose | 1.05 | | 1.04 | 85.3 (87.6) ms | 88.6, Open MPI |
| 8x4 direct | Step | 2.5 | | 1.49 | 50.9 (53.5) us | 76.0, MPICH |
| | Transpose | 1.05 | | **1.09** | 84.7 (85.4) ms | 92.1, Open MPI |
| 4x64 direct, 1,536 B | Step | 1.1 | | 0.53 | 590 (610) us | 312, Intel |
| | Transpose | 2.7 | | **3.53** | 11.8 (12.1) ms | 41.7, Open MPI with Bruck |
| 4x64 direct, 48 KiB | Transpose | 1.3 | | 1.02 | 272 (282) ms | 277, Intel |
| | Transpose beside steps | 1.0 | | 0.51 | 570 (650) ms | 292, Intel |

### The first five runs again

In the first five runs above, Shoal's two times differ by up to a factor of six, and the best peer's step on 8x3 express took twice as long as later.
So we ran those five once more, on a fresh machine, with the same build and `REPEATS=2`. The host is the likely cause, but we have not shown that,
and Shoal lost more than the best peer did.

| Run | Figure | Target | Now | Shoal (worse run) | Best peer |
|---|---|--:|--:|---|---|
| 8x3 express | Beside, mean | 1.4 | 1.93 | 200 (202) us | |
| | Beside, p99 | 4 | 4.90 | 509 (539) us | |
| | Transpose beside steps | 0.97 | 0.96 | 474 (477) ms | 457, Open MPI |
| | Step | 1.1 | 1.08 | 104 (104) us | 112, Intel |
| | Transpose | 1.0 | **1.13** | 439 (440) ms | 495, MPICH on UCX |
| 8x3 | Beside, mean | 3 | 3.96 | 386 (399) us | |
| | Transpose beside steps | 0.95 | **0.96** | 475 (477) ms | 455, Open MPI |
| | Step | 1.1 | **1.18** | 98 (101) us | 115, Intel |
| 6x4 express forecast | Beside, mean | 1.15 | 1.83 | 1,150 (1,252) us | |
| | Beside, p99 | 2 | 8.23 | 5.2 (6.9) ms | |
| | Beside, longest | 20 | **18.98** | 12.0 (12.6) ms | |
| | Leg | 1.7 | 1.14 | 620 (674) ms | 705, Intel |
| | Step | 1.0 | **1.04** | 630 (644) us | 656, Intel |
| Cyclic forecast | Leg | 1.4 | 1.08 | 609 (611) ms | 658, Intel |
| 4x8 direct forecast | Leg | 1.15 | 1.03 | 285 (292) ms | 293, Intel |
| | Beside, p99 | 3 | 13.12 | 6.8 (9.0) ms | |
| | Step | 1.0 | 0.91 | 521 (588) us | 473, MPICH on UCX |

### Other work

The least speed-up in each row should be 0.9 or more.

| Run | Target | Geometric mean | Least | Where |
|---|--:|--:|--:|---|
| 6x4 sweep | 1.5 | 1.44 | 0.89 | Reduce, 8 MiB |
| 6x4 direct sweep | 1.5 | 1.09 | 0.69 | Broadcast, 256 B |
| 1x24 sweep | 1.5 | 1.18 | 0.60 | Allgather, 8 B |
| 6x4 direct uneven | 1.2 | 0.67 | 0.41 | Flood, 64 B |
| Cyclic direct uneven | 1.2 | 0.79 | 0.44 | Few neighbours |
| 1x16 halos | 1.2 | 0.78 | 0.58 | 8 B |
| 4x8 direct halos | 1.1 | 0.77 | 0.65 | 256 KiB |

### Against earlier builds

The three builds took turns, three times. These are medians, with the range.

| | Release 0.1.0 | 0fea710 | Now |
|---|---|---|---|
| 6x4 express forecast: leg, ms | 527 (506 to 542) | 516 (487 to 559) | 522 (506 to 570) |
| Step alone, us | 600 (592 to 640) | 629 (604 to 649) | 616 (607 to 636) |
| Step beside, us | 986 (954 to 1,040) | 971 (904 to 1,088) | 969 (921 to 1,061) |
| 4x8 direct tidal: step alone, us | 28.3 (27.5 to 30.2) | 30.9 (30.4 to 32.7) | 23.6 (22.3 to 24.2) |
| Step beside, us | 916 (756 to 1,019) | 926 (761 to 934) | 147 (140 to 172) |
| Transpose alone, ms | 91 (88 to 91) | 93 (92 to 95) | 80 (78 to 82) |
| Transpose beside steps, ms | 145 (131 to 147) | 120 (119 to 122) | 141 (132 to 143) |

The forecast on shaped links has gained nothing. Nor has it lost, although the release's leg was published as 1.41 times as fast as the best peer's.
On direct links the step beside a transpose is six times as fast, and that transpose takes 18% longer than at 0fea710.

### Two suspected hangs

On a loaded machine, `accept exact` had timed out on 13x1, and two runs of `tidal` on 4x8 direct had given no result. Neither happened here.
`accept exact` held 8 of 8 in 46 s. Ten such runs of `tidal` each ended in 2 to 4 s, though their mean step ranged from 30 to 61 us.
