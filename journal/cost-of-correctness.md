# What the fixes cost

Measured against the release 8e622f71, in five alternating runs on an idle virtual machine with 32 cores of an AMD EPYC.
The job had 4 emulated nodes of 4 ranks, with unlimited links. Each figure is the median of the runs' mean times, with their range.
The first three rows are from `shoal bench main --layout 4x4 --steps 50000`. The others repeat one call inside the resilient loop, as [safety.c](../bench/safety.c) does.

## At a51459e4

These are four runs of each.

| Work | Release | With the fixes |
|---|--:|--:|
| An 8-byte allreduce (us) | 15.3 (14.1 to 16.1) | 16.2 (14.7 to 16.6) |
| The same beside a transpose (us) | 153 (147 to 162) | 162 (156 to 170) |
| A transpose of 48 MiB (ms) | 56.3 (55.6 to 59.9) | 56.7 (54.5 to 61.6) |
| `MPIX_Comm_agree` (ms) | 0.13 (0.13 to 0.14) | 2.91 (2.90 to 2.98) |
| A commit of 1 MiB, with no file open (ms) | 2.79 (2.21 to 2.99) | 3.13 (2.90 to 3.30) |
| Opening a file, writing 64 bytes a rank and closing it (ms) | 3.37 (3.04 to 4.34) | 3.44 (3.27 to 3.80) |
| One round of a flood, in which 15 ranks send 64 bytes to one (us) | 16.6 (14.0 to 19.2) | 16.1 (12.7 to 16.4) |

Only the agreement's ranges are apart. The median of a commit is 12% worse, and those of the allreduce 6%.

## At 3d3123d2

The host was busy: the cores waited 2 to 11 s in all for it in a run of about 7 s.

| Work | Release | With the fixes |
|---|--:|--:|
| An 8-byte allreduce (us) | 16.5 (13.9 to 18.9) | 16.3 (15.0 to 18.5) |
| The same beside a transpose (us) | 189 (179 to 357) | 225 (158 to 287) |
| A transpose of 48 MiB (ms) | 61.9 (51.4 to 63.4) | 52.9 (49.9 to 67.7) |
| `MPIX_Comm_agree` (ms) | 0.14 (0.12 to 0.17) | 3.55 (3.00 to 3.92) |
| A commit of 1 MiB, with no file open (ms) | 3.07 (1.88 to 3.56) | 3.83 (2.74 to 4.11) |
| Opening a file, writing 64 bytes a rank and closing it (ms) | 7.41 (5.46 to 8.29) | 7.38 (6.81 to 8.35) |
| One round of a flood, in which 15 ranks send 64 bytes to one (us) | 14.5 (11.3 to 15.8) | 15.6 (12.5 to 16.5) |

Only the agreement's ranges are apart. The medians of a commit and of a step beside a transpose are a quarter and a fifth worse.

## At 9d421dae

| Work | Release | With the fixes |
|---|--:|--:|
| An 8-byte allreduce (us) | 14.3 (13.5 to 14.9) | 14.9 (13.7 to 15.6) |
| The same beside a transpose (us) | 193 (155 to 240) | 206 (130 to 277) |
| A transpose of 48 MiB (ms) | 49.1 (46.0 to 49.3) | 48.6 (46.6 to 49.2) |
| `MPIX_Comm_agree` (ms) | 0.12 (0.11 to 0.14) | 2.83 (2.82 to 2.90) |
| A commit of 1 MiB, with no file open (ms) | 2.07 (1.98 to 2.13) | 2.42 (2.22 to 2.56) |
| Opening a file, writing 64 bytes a rank and closing it (ms) | 1.95 (1.82 to 2.56) | 3.06 (2.83 to 3.34) |
| One round of a flood, in which 15 ranks send 64 bytes to one (us) | 10.3 (7.7 to 11.8) | 10.2 (7.7 to 12.2) |
| Exchanging 256 KiB with another node (us) | 329 (221 to 347) | 334 (232 to 381) |

The agreement lost its quick path. A commit now lists the open files, and a close always syncs. In the other rows the ranges overlap.

Overflow checks alone were timed in the same way, with eight alternating runs of 150,000 steps at 791eab84. The allreduce took 13.7 us both without them (12.2 to 14.7)
and with them (13.2 to 14.5). The transpose took 47.0 ms without (44.7 to 48.5) and 48.2 with (45.4 to 50.5). So they stay on.
