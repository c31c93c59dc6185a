# What the fixes cost

Measured at 9d421dae against the release 8e622f71, in five alternating runs on an idle virtual machine with 32 cores of an AMD EPYC.
The job had 4 emulated nodes of 4 ranks, with unlimited links. Each figure is the median of the runs' mean times, with their range.
The first three rows are from `shoal bench main --layout 4x4 --steps 50000`. The others repeat one call inside the resilient loop.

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
