# Speed, against the peers and the baseline

All figures are for f6403df, emulated on the testbed at 50 us and 2,500 Mbit/s, on a quiet machine of 32 cores.

## The bars
One run of `accept speed`: medians of three, against the best of MPICH, Open MPI and Intel MPI in each row. 15 of its 16 bars hold.

| Layout | Figure | Shoal | Speed-up | Bar |
|---|---|---|---|---|
| 8x3 | allreduce, mean | 83 us | 1.17 | 1.0 |
| | allreduce, p99 | 160 us | 1.07 | 0.9 |
| | transpose of 48 MiB | 0.438 s | 1.03 | 1.0 |
| | step during a transpose | 468 us | 7.68 | 5.5 |
| | longest stall during it | 2.4 ms | 11.2 | 1.5 |
| | that transpose | 0.450 s | 1.02 | 0.9 |
| 4x64 | allreduce | 356 us | **0.78** | 1.1 |
| | transpose | 0.066 s | 2.60 | 2.3 |
| 7,1,5,3,2,6 cyclic | allreduce | 80 us | 1.00 | 0.95 |
| | transpose of 16 MiB | 0.271 s | 1.06 | 1.0 |
| 16x1 | allreduce | 148 us | 1.03 | 0.95 |
| 1x24 | allreduce | 1.63 us | 1.27 | 1.0 |
| | transpose | 0.025 s | 1.03 | 0.95 |
| 6x4 | sweep, geometric mean | | 1.48 | 1.4 |
| | sweep, worst row | | 0.99 | 0.9 |
| 8x3 | sweep, geometric mean | | 1.34 | 1.25 |

Several margins are smaller than the machine's drift. [crowded-cores.md](crowded-cores.md) says what bounds the miss.

Losses that no bar covers: on 1x24 a step during a transpose takes 54 us against Intel MPI's 3.9, whose transpose then takes five
times as long. On 4x64 it takes 1,385 us against Open MPI's 1,003, whose transpose takes twelve times as long. On 8x3 an 8 MiB
reduce is at 0.52, which is the price of the fixed order, and a 256-byte broadcast at 0.89. See also
[point-to-point.md](point-to-point.md).

## The baseline
8x3, in alternating runs, all shown:

| | da8c0db | f6403df |
|---|---|---|
| Allreduce, mean us | 88, 93, 91 | 88, 86, 89 |
| Transpose, s | 0.459, 0.459, 0.470 | 0.438, 0.453, 0.440 |
| Step during it, mean us | 417, 444, 439 | 483, 444, 440 |
| its p99, us | 1,094, 1,235, 1,203 | 1,362, 1,097, 1,155 |
| that transpose, s | 0.453, 0.469, 0.478 | 0.464, 0.441, 0.450 |

The step is no better, and in one run worse: the window grew by a fifth, to keep the transpose up. On 4x64, in one run each, the
allreduce went from 1,032 us to 297 and the transpose from 0.096 s to 0.068.

## Choosing
On nine layouts that the model was not fitted to, the chosen algorithm was within 10% of the best in 215 of 225 cells. The worst was
1.52, against a bar of 1.5: a 4 KB ordered reduce on 9x2. With that mended, one run on nine other layouts had 210 of 225, and the
worst was 1.33. [selection.md](selection.md) has the details.

## What the promises cost
These two were measured shortly before f6403df.

**Checksums**, against a build without them, three alternating runs on 8x3. The allreduce took 96, 96 and 98 us against 87, 94 and
93, which is within the drift. The transpose is bound by the link, and took 0.432 to 0.437 s either way. On unshaped loopback, 4x2,
it took 59, 45 and 42 ms against 59, 40 and 39.

**The fixed order**: an allreduce's SUM against its MIN, which may take any route, in us, one run each.

| | 8 B | 8 KiB | 8 MiB |
|---|---|---|---|
| 6x4, aligned | 94, 93 | 205, 206 | 46,369, 45,852 |
| 8x3 | 106, 106 | 254, 246 | 72,474, 48,037 |
| 7,1,5,3,2,6 cyclic | 108, 98 | 286, 225 | 182,141, 46,658 |

It is free where each node holds a whole subtree, and nearly so for small data. For large data it costs half as much again on 8x3,
and four times on a scattered placement, where no node can combine anything before sending it.

## With the whole interface and the recorder
One run of `accept speed` on fb520c6, as above. **14 of the 16 bars hold, one fewer than before.**

| Layout | Figure | Shoal | Speed-up | Bar |
|---|---|---|---|---|
| 8x3 | allreduce: mean, p99 | 94 us, 199 us | 1.04, 0.90 | 1.0, 0.9 |
| | transpose: alone, with steps | 0.446 s, 0.441 s | 1.00, 1.05 | 1.0, 0.9 |
| | step during it: mean, longest | 432 us, 5.3 ms | 8.14, 5.54 | 5.5, 1.5 |
| 4x64 | allreduce, transpose | 345 us, 0.067 s | **0.88**, 2.54 | 1.1, 2.3 |
| 7,1,5,3,2,6 cyclic | allreduce, transpose | 84 us, 0.271 s | 1.00, 1.09 | 0.95, 1.0 |
| 16x1 | allreduce | 157 us | 1.00 | 0.95 |
| 1x24 | allreduce, transpose | 2.51 us, 0.025 s | 1.13, 1.02 | 1.0, 0.95 |
| 6x4 | sweep: geometric mean, worst row | | 1.40, **0.89** | 1.4, 0.9 |
| 8x3 | sweep, geometric mean | | 1.33 | 1.25 |

The step's p99 during a transpose was 1,106 us, 2.6 times its mean. Three bars hold with nothing to spare.

The new miss is a broadcast of 256 bytes, 93.5 us against 86.8 before. An 8-byte reduce there went from 84 us to 95. The cause is
[the machine's drift](short-collectives.md), on a row that has little to spare. A run of 1f61686 on another machine, whose
host was busy, held only 11 bars, and also missed this one.

## After the closing fixes
One run of `accept speed` on ecd425c: **15 of the 16 bars hold.** An hour earlier c52df8a, which differs only in the agreement, held 14.

| Layout | Figure | Shoal | Speed-up | Bar |
|---|---|---|---|---|
| 8x3 | allreduce: mean, p99 | 96 us, 189 us | 1.04, 1.07 | 1.0, 0.9 |
| | transpose: alone, with steps | 0.442 s, 0.452 s | 1.01, 1.03 | 1.0, 0.9 |
| | step during it: mean, longest | 435 us, 7.0 ms | 7.53, 4.44 | 5.5, 1.5 |
| 4x64 | allreduce, transpose | 321 us, 0.065 s | **0.97**, 2.61 | 1.1, 2.3 |
| 7,1,5,3,2,6 cyclic | allreduce, transpose | 81 us, 0.271 s | 1.12, 1.06 | 0.95, 1.0 |
| 16x1 | allreduce | 160 us | 1.03 | 0.95 |
| 1x24 | allreduce, transpose | 2.23 us, 0.026 s | 1.47, 0.95 | 1.0, 0.95 |
| 6x4 | sweep: geometric mean, worst row | | 1.46, 0.97 | 1.4, 0.9 |
| 8x3 | sweep, geometric mean | | 1.32 | 1.25 |

The earlier run had **0.83** on 4x64, and **0.93** on 16x1, where Shoal took 156 us and Intel MPI had a fast turn. The step's p99 during
a transpose was 2.6 times its mean, and 3.01, 2.76 and 2.43 in three single runs. The wait after computing was 0.0%, with and without
`CAP_SYS_NICE`. On nine more unfitted layouts 213 of 225 choices were within 10%, and the worst was 1.35.

On one node, a step during a transpose took 50 us, five times the best peer's mean, although its longest stall was a seventh as long.
No bar covers that.

Against the baseline again, on 8x3, in alternating runs, all shown:

| | da8c0db | ecd425c |
|---|---|---|
| Allreduce, mean us | 97, 92, 93 | 87, 95, 92 |
| its longest, ms | 6.5, 9.3, 9.6 | 11.0, 21.4, 17.5 |
| Transpose, s | 0.485, 0.474, 0.472 | 0.440, 0.447, 0.440 |
| Step during it, mean us | 423, 418, 434 | 408, 393, 447 |
| its p99, us | 1,321, 1,063, 1,125 | 1,051, 1,008, 1,170 |
| its longest, ms | 5.1, 1.2, 1.5 | 5.0, 1.3, 20.2 |
| that transpose, s | 0.461, 0.455, 0.459 | 0.444, 0.440, 0.472 |

The transpose is 7% faster, and the steps are level. The longest allreduce was worse in all three turns, and we have not looked for the cause.
