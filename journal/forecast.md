# The main job at full size, simulated

`make forecast` runs the production plans and engine in 32,768 ranks. The fault simulator could not: it holds real
bytes, on one thread. It is left as it was, and the forecast has a fabric of its own with no payloads and no faults.

## 512x64, 50 us, 100 Gbit/s (simulated)

| | Without priorities | With priorities | Aim |
|---|---|---|---|
| 8-byte MIN alone, in three hops: mean, p99 (us) | 202, 211 | not run | |
| 8-byte SUM alone, cyclic | 223, 232 | not run | |
| Transpose alone, over its first 10 ms | 96% of the link | not run | |
| **Steps a second during a whole transpose** | **2,021** | **2,870** | 3,000 |
| Those steps: mean, p99 (us) | 495, 948 | 349, 546 | |
| **That transpose** | **451 ms: 57% of the link** | **326 ms: 79%** | 90% |
| The same over its first 40 ms | 2,277; 67% | 2,936; 84% | |
| Its first 15 ms, before shifts were lengthened | 1,720; 60% | 1,997; 58% | |
| Its first 15 ms, if cards take 2.4 us for each message | not run | 2,601; 76% | |

    make forecast FORECAST='--algorithms shoal --parts both --first-ms 0 --priorities --threads 12'   # 3 minutes
    make forecast FORECAST='--algorithms shoal --parts allreduce,sum,transpose --first-ms 10'

**Both aims are missed.** The cores are not what is short: they are 37% busy with priorities, and 27% without. The start of a transpose flatters it,
by 5 and 10 points of the link, and we have not found why. Without priorities the grants wait in the switch's queue too, which is our guess at the lower share.
These runs, and the fit below, are of the library at f6147a2. It has since begun to [hold back grants](fast-links.md#credit-without-room) while a ring is full.

## What held the main job back

The forecast had no [shifts](fast-links.md#shifts). Given them, it showed a transpose beside steps at under 60% of the link, with the cores
three quarters idle. Shifts had been tuned on one hop of 6 us, and three things were too small for three hops of 63.

1. **The pause was as long as a step.** It ended after 230 us, and a step alone takes 200. Any delay let it run out, so all ranks took up
   slabs of 120 us just as the result arrived, which delayed the next step in turn.
2. **The window turned over once in two or three steps.** A grant, the write and the read each wait for a shift. The link carries 4 MB in one step.
3. **Thirteen writers filled the link only if they wrote all the time,** and a shift of 30 us began one wave of slabs.

Simulated on 57x64 with three hops and blocks of 1,440 B, over the first 15 ms, with priorities and the traced prices:

| Shift, us | Pause, us | Window, MiB | Writers | Steps a second | Share of the link |
|---|---|---|---|---|---|
| 30 | 200 | 4 | 13 | 2,501 | 54% |
| 30 | 400 | 4 | 13 | 4,425 | 42% |
| 80 | 500 | 4 | 13 | 4,247 | 51% |
| 80 | 500 | 8 | 13 | 4,141 | 74% |
| 80 | 500 | 12 | 13 | 4,361 | 79% |
| 80 | 500 | 8 | 26 | 3,864 | 80% |
| 80 | 500 | 12 | 26 | 3,859 | 94% |

So where hops take 40 to 300 us and the link has 40 Gbit/s or more, a shift now lasts 2 hops and the pause 16. The staged window is up to 12 MiB, and
writers are doubled. **No link to hand is in that range, so this is simulated only.** The pause alone was tried on the testbed's wire,
8x3 with `--express 46` and a step of three hops: 80 and 500 us took the step from 497 to 378 us, in medians of three runs. Without priorities they
made the transpose a fifth longer there, which is why slow links do not get them.

**What bounds it now** is the ring of 12 MiB, which holds no wider window, and the slab: a step waits for the slowest of 32,768 ranks to end its shift.
On 113x64, with priorities and an earlier fit, 3,005 steps a second and 88% became:

| Change | Steps a second | Share of the link |
|---|---|---|
| Slabs of 120 KiB, and 40 writers | 3,168 | 91% |
| A ring of 24 MiB, and a window of 18 | 2,887 | 96% |
| No copy for sending again | 3,040 | 90% |
| A slab's reader is not the writer of the same turn, which we took for a cause | 2,981 | 89% |

None of those was adopted: they gain less than the model's error.

## The costs, and their check

Each copy, checksum and socket call was timed inside the library, during transposes on `--direct` 2x16, 8x4 and 4x4.

| Pass | For each call, us | Processor seconds for each GB | Staged | Direct |
|---|---|---|---|---|
| Pack | 0.05 | 0.23 | yes | |
| Checksum | | 0.145 | yes | yes |
| Write, with TCP's work at both ends | 6, or 9.5 after bulk work | 0.36 | yes | yes |
| Copy for sending again | | 0.10 | yes | |
| Read, and its checksum | 2, or 5.5 after bulk work | 0.23 | yes | yes |
| Copy to its place | | 0.18 | yes | yes |
| Unpack, round the cache | 0.1 | 0.30 | yes | |

`make forecast-fit` runs `tidal` five times on each case below, fits four factors on those prices to **2x16 and 8x4 alone,** and prints this table. It takes about five minutes.
Both sides are given the same `SHOAL_MACHINE`, and so the same plans. The factors came out as 1.12 for a call, 0.89 for its extra after bulk work, 0.89 for
sockets' bytes and 1.30 for copies. Each cell is simulated / emulated, which is a median with its range. The last two rows are on the wire, without pacing.

| | Allreduce, us | Transpose, ms | With steps, ms | Step during it, us |
|---|---|---|---|---|
| 2x16 staged (fitted) | 12 / 11 (10-16) +6% | 74 / 80 (76-101) -7% | 110 / 114 (99-124) -4% | 225 / 228 (194-274) -1% |
| 2x16 direct (fitted) | 12 / 13 (11-16) -12% | 46 / 57 (50-58) -20% | 67 / 65 (62-69) +3% | 214 / 195 (144-202) +10% |
| 8x4 staged (fitted) | 34 / 33 (31-48) +2% | 99 / 119 (115-124) -17% | 120 / 131 (128-155) -8% | 656 / 664 (465-809) -1% |
| 8x4 direct (fitted) | 34 / 36 (31-48) -7% | 53 / 57 (55-66) -7% | 88 / 76 (71-94) +17% | 368 / 310 (262-443) +19% |
| 4x8 staged | 13 / 13 (11-18) +1% | 90 / 96 (95-104) -6% | 111 / 120 (113-136) -8% | 497 / 304 (236-376) **+64%** |
| 4x8 direct | 13 / 15 (12-17) -10% | 50 / 53 (47-58) -5% | 80 / 65 (63-78) +22% | 281 / 244 (225-272) +15% |
| 16x2 staged | 48 / 60 (47-64) -20% | 110 / 132 (129-135) -16% | 114 / 136 (136-149) -17% | 1022 / 1064 (1062-1163) -4% |
| 16x2 direct | 48 / 61 (48-68) -21% | 55 / 59 (57-69) -7% | 88 / 73 (72-96) +21% | 428 / 448 (375-488) -5% |
| 3x10 staged | 13 / 15 (12-20) -13% | 80 / 88 (80-101) -9% | 114 / 121 (114-132) -5% | 372 / 254 (201-314) **+46%** |
| 3x10 direct | 13 / 12 (11-20) +6% | 49 / 50 (49-62) -2% | 72 / 62 (60-74) +16% | 267 / 257 (210-310) +4% |
| 12,4,9,7 staged | 13 / 14 (13-17) -4% | 127 / 118 (105-134) +8% | 181 / 158 (147-182) +15% | 196 / 188 (154-237) +4% |
| 12,4,9,7 direct | 13 / 18 (14-21) -23% | 68 / 66 (64-76) +3% | 100 / 86 (82-98) +16% | 206 / 175 (170-236) +18% |
| 6x4 staged | 24 / 24 (23-35) +1% | 98 / 98 (85-112) -0% | 114 / 117 (110-130) -2% | 677 / 337 (318-385) **+101%** |
| 6x4 direct | 24 / 25 (22-30) -3% | 52 / 53 (49-57) -2% | 84 / 70 (66-73) +21% | 358 / 283 (218-325) **+26%** |
| 2x8 staged | 12 / 10 (8-12) +10% | 67 / 54 (51-57) +23% | 92 / 77 (72-80) +19% | 289 / 152 (149-220) **+90%** |
| 2x8 direct | 12 / 11 (7-14) +5% | 45 / 37 (36-49) +21% | 65 / 49 (42-59) **+33%** | 236 / 150 (88-225) **+58%** |
| 8x3 staged, wire | 84 / 109 (97-125) -23% | 215 / 217 (216-220) -1% | 217 / 268 (226-284) -19% | 453 / 464 (398-554) -3% |
| 8x3 staged, express | 84 / 105 (97-112) -20% | 215 / 222 (218-224) -3% | 217 / 232 (228-251) -6% | 276 / 290 (274-357) -5% |

**49 of the 56 checked cells are within 25%:** every allreduce and every transpose alone, and 13 of 14 transposes beside steps. **The step during a
transpose is not.** It misses on 6 of 14, always by being too slow, and by up to double. Four of those are the staged route, and four are on layouts that leave a quarter or more of the cores idle.
We do not know why. A step jumps when a shift outlasts the pause, so a small error in a slab's time may be enough.

The checked layouts were looked at twice before this, with two runs each. The prices and the mechanisms were not changed after that, but the measure was:

- The allreduce is now the median step of 10,000, not the mean of 2,000. For 40 to 200 ms after start-up two ranks often shared a core, and a step
  took 40 us in place of 11. Fitted to those means, the price of a call doubled, and 19 cells missed. With medians, 10 did.
- Simulated steps are now counted as `tidal` counts them, up to the end of a batch of 32.

**What is not checked.** `--network switched` is `--direct` with links, a switch, and 3.2 us of a core for each packet that comes in, which is a guess. Its cards
no longer take the wire's 4.7 us for each message; `--card-ns` puts such a time back. No run had rows as short as 1,536 bytes, though rows of 2,717 were traced. The whole testbed
moves about as many bytes as one node of the main job, with half the cores. Also left out: shared cores, the clock's ticks and other noise, page faults, TCP's own
windows and pacing, loss, a switch's finite buffers, connecting, and the model's own work. So its tails are too short.

# Earlier models

The rest is from before shifts, and from links of at most 10 Gbit/s. At full size the second model gave 252 us for a step alone, 591 with doubling among nodes and 2,719 flat.
Beside a whole transpose it gave 1,758 steps a second and 82.5% of the link. **The start of a transpose flattered it:** on 57x64 the link was 94% busy for
40 ms and about 86% from then on, most likely because nodes drift out of step.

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

Those were the costs of single calls, and none was fitted to the time of a step. `--network testbed` still has the shaper, its timer and the wire's thread.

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
were taken beside two compilers, which may be why.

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
