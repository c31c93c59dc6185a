# The bars after the batches

Commit 63481701 against the bars of `bench/testbed/accept`, and beside the start, 8c0cde75.

## Method

The cluster is emulated, on one machine of 32 cores (AMD EPYC, virtual) that ran nothing else. The commits ran in turn,
the start first, in three rounds with no warm-up. Each run is `REPEATS=1 bench/testbed/accept build/prefix SET`, with
the script and the peers' settings unchanged. 63481701 ran `main` three times, `messages` twice (time was short) and
`kept` once, in the first round. The start ran only the forecast rows of `main`, three times.

The host was busy in the first round, and somewhat in 63481701's third. The cores waited for the host's 47, 0.7 and
1.3 s in the start's runs (of 140, 110 and 110 s), and 67, 2.8 and 19 s in 63481701's (of 537, 223 and 153 s).

Figures are Shoal's speed over the best peer's, and the bar is the least allowed. Rows marked "own times" divide two of
Shoal's own times, so lower is better. Only the figures and verdicts were kept, not the times: a changed ratio may come
from a peer. A row that held also passed its program's checks; for a run with only misses, that was not recorded.

## main: 2 of 14 hold

| Run | Figure | Bar | 63481701, each run | Median | Verdict | 8c0cde75, each run | Median |
|---|---|---|---|---|---|---|---|
| 6x4 express forecast | leg | 1.7 | 1.41, 1.41, 1.39 | 1.41 | missed | 1.24, 1.47, 1.36 | 1.36 |
| 6x4 express forecast | step beside / alone | at most 1.15 (own times) | 1.81, 1.41, 1.23 | 1.41 | missed | 1.72, 1.47, 1.40 | 1.47 |
| 6x4 express forecast | p99 beside / mean alone | at most 2 (own times) | 6.88, 2.21, 2.54 | 2.54 | missed | 5.84, 2.49, 2.12 | 2.49 |
| 6x4 express forecast | step alone | 1.0 | 1.08, 0.85, 0.81 | 0.85 | missed | 0.99, 1.03, 0.91 | 0.99 |
| 6x4 forecast | leg | 1.5 | 0.99, 1.24, 1.17 | 1.17 | missed | 1.20, 1.22, 1.23 | 1.22 |
| 7,1,5,3,2,6 cyclic forecast | leg | 1.4 | 1.19, 1.10, 1.12 | 1.12 | missed | 1.19, 1.27, 1.29 | 1.27 |
| 6x4 express forecast ocean | leg | 2.0 | 1.39, 1.68, 1.78 | 1.68 | missed | 1.42, 1.44, 1.38 | 1.42 |
| 6x4 pencils ocean | columns | 1.5 | 1.45, 1.74, 1.75 | 1.74 | held |  |  |
| 4x8 direct forecast | leg | 1.2 | 1.13, 0.95, 1.05 | 1.05 | missed | 0.63, 1.04, 1.04 | 1.04 |
| 4x8 direct forecast | p99 beside / mean alone | at most 3 (own times) | 6.78, 14.74, 2.94 | 6.78 | missed | 11.57, 6.33, 3.18 | 6.33 |
| 4x8 direct pencils | rows | 1.3 | 1.27, 1.19, 1.23 | 1.23 | missed |  |  |
| 4x8 direct pencils | columns | 1.45 | 1.38, 1.40, 1.45 | 1.40 | missed |  |  |
| 4x4 direct pencils | rows | 1.1 | 1.19, 0.99, 1.25 | 1.19 | held |  |  |
| 4x4 direct pencils | columns | 1.1 | 1.11, 0.92, 1.01 | 1.01 | missed |  |  |

## messages: 0 of 12 hold

| Run | Figure | Bar | 63481701, each run | Median | Verdict |
|---|---|---|---|---|---|
| 4x4 direct fields | fields/512 | 5 | 2.67, 1.87 | 2.27 | missed |
| 4x4 direct fields | fields/4096 | 3 | 1.86, 1.58 | 1.72 | missed |
| 4x4 direct fields | neighbours/512 | 2.5 | 0.86, 0.78 | 0.82 | missed |
| 1x64 direct dense | least | 1.1 | 1.04, 0.92 | 0.98 | missed |
| 1x16 direct halos | geomean | 1.5 | 0.93, 0.96 | 0.95 | missed |
| 1x16 direct halos | least | 1.0 | 0.62, 0.57 | 0.59 | missed |
| 4x8 direct halos | geomean | 1.1 | 0.82, 0.84 | 0.83 | missed |
| 4x8 direct halos | least | 0.8 | 0.53, 0.68 | 0.60 | missed |
| 6x4 direct uneven | geomean | 1.2 | 0.77, 0.61 | 0.69 | missed |
| 6x4 direct uneven | least | 0.9 | 0.45, 0.37 | 0.41 | missed |
| 7,1,5,3,2,6 cyclic direct uneven | geomean | 1.2 | 0.74, 0.73 | 0.73 | missed |
| 7,1,5,3,2,6 cyclic direct uneven | least | 0.9 | 0.49, 0.49 | 0.49 | missed |

## kept: 18 of 21 hold

| Run | Figure | Bar | 63481701, each run | Median | Verdict |
|---|---|---|---|---|---|
| 8x3 express tidal | step in overlap / alone | at most 2.1 (own times) | 2.31 | 2.31 | missed |
| 8x3 express tidal | overlap | 0.9 | 0.96 | 0.96 | held |
| 8x3 express tidal | allreduce | 1.0 | 1.33 | 1.33 | held |
| 8x3 express tidal | transpose | 1.0 | 1.11 | 1.11 | held |
| 8x3 tidal | step in overlap / alone | at most 4.3 (own times) | 3.99 | 3.99 | held |
| 8x3 tidal | overlap | 0.93 | 1.01 | 1.01 | held |
| 8x3 tidal | allreduce | 1.05 | 1.46 | 1.46 | held |
| 1x24 direct tidal | allreduce | 1.65 | 1.72 | 1.72 | held |
| 1x24 direct tidal | transpose | 1.0 | 1.38 | 1.38 | held |
| 2x16 direct tidal | allreduce | 1.4 | 1.55 | 1.55 | held |
| 2x16 direct tidal | transpose | 1.1 | 1.23 | 1.23 | held |
| 4x8 direct tidal | allreduce | 2.3 | 2.13 | 2.13 | missed |
| 4x8 direct tidal | transpose | 1.25 | 1.24 | 1.24 | missed |
| 8x4 direct tidal | allreduce | 1.8 | 2.03 | 2.03 | held |
| 8x4 direct tidal | transpose | 1.2 | 1.38 | 1.38 | held |
| 4x64 direct tidal, small blocks | allreduce | 1.0 | 1.52 | 1.52 | held |
| 4x64 direct tidal, small blocks | transpose | 2.9 | 3.47 | 3.47 | held |
| 4x64 direct tidal, larger blocks | transpose | 0.95 | 1.22 | 1.22 | held |
| 6x4 sweep | geomean | 1.4 | 1.46 | 1.46 | held |
| 6x4 direct sweep | geomean | 1.1 | 1.32 | 1.32 | held |
| 1x24 direct sweep | geomean | 1.45 | 1.84 | 1.84 | held |

## Beside the start

- Slower, with the median below the start's range: the cyclic forecast's leg (1.12 from 1.27, and no run above the
  start's worst), the step alone with priorities (0.85 from 0.99), and the 6x4 forecast's leg (1.17 from 1.22).
  The ranges of the last two overlap the start's.
- Faster: the ocean forecast's leg (1.68 from 1.42; 1.39 in the busy round).
- The other forecast medians lie within the start's range, or just outside it on the good side (4x8 leg, 1.05 from 1.04).
- The three misses in `kept` come from one run in the busy round, and the start did not run them. They show no
  regression yet, and rule none out.

## They were the host's

A later series timed the two commits in turn, five times each, on a quiet machine, and kept the times. These are medians with their ranges, all emulated.

| | 8c0cde75 | 63481701 | The better of Intel MPI and Open MPI |
|---|---|---|---|
| The step alone, 6x4 with priorities, us | 587 (580 to 660) | 585 (563 to 617) | 577 (557 to 630) |
| 8x3 with priorities and half the data: step in overlap / alone | 1.93 (1.83 to 2.31) | 1.88 (1.82 to 2.16) | |
| 4x8 direct: allreduce, us | 16.1 (14.7 to 17.7) | 16.0 (15.0 to 19.8) | 49.7 (45.7 to 54.0) |
| 4x8 direct: transpose, ms | 63 (59 to 71) | 65 (61 to 67) | 84 (79 to 86) |
| 1x16: halos of 256 KiB, us | 552 (519 to 611) | 524 (518 to 568) | |
| 1x16: halos of 1 MiB, us | 4,323 (3,902 to 5,332) | 4,154 (3,996 to 5,119) | |

So none of these is a regression. One-way streams of long messages on a node of 64 were not timed again: [the pool](buffer-pool.md#one-way-streams) gave those up knowingly.
