# What the wider interface cost the fast paths

Datatypes, persistent requests, compounds and the flooded receiver each added a little to every call, and nobody had
timed the sum. So commit `bd7fd8e` (*before*) was run in turn with later ones, all with the release profile.

## Finding it
Timings on a shared machine hid the causes. Callgrind's counts did not, though the library first crashed under Valgrind:
rustix asked the kernel for the auxiliary vector, and now asks libc. Counts miss stalls, so `perf` was used too.

| Cause | Cure |
|---|---|
| A long message allocated its sender's list of transfers, and every piece took the list out of a map and put it back | It is changed in place, and an empty one is kept |
| Every collective cloned its `Call`, and hashed it out of line | No clone, and the last call is compared first |
| A closure between `MPI_Isend` and the engine was not inlined, and completion looked the handle up twice | Inlined; once |
| `Sequel`, a `Region` and a map's entry were written in pieces and read back whole, which stalls | They stay in registers |

On one rank, measured in nanoseconds, the best of many batches on a busy machine:

| | Before | Grown | Now |
|---|--:|--:|--:|
| A receive and a send of 8 bytes, with their wait | 303 to 307 | 364 to 369 | 331 to 333 |
| An allreduce of 8 bytes | 103 to 106 | 137 to 142 | 110 to 116 |

The third cure alone did nearly nothing for messages (361 ns). The fourth made the difference.

## Where it stands
On the testbed (emulated links), in microseconds: the median, and the range if there were several runs.

| | Before | Now |
|---|--:|--:|
| 1x2, latency of 8 bytes | 0.32 (0.30 to 0.37) | **0.36** (0.33 to 0.59) |
| 1x2, stream of 8 bytes | 0.14 (0.14 to 0.19) | **0.19** (0.16 to 0.22) |
| 1x2, latency of 256 KiB | 33 (31 to 38) | 35 (32 to 58) |
| 1x16, halo of 8 bytes | 3.4 (3.2 to 3.7) | **4.2** (3.7 to 57) |
| 1x16, halo of 32 KiB | 60 (58 to 62) | 61 (60 to 64) |
| 1x16, halo of 256 KiB | 338 (338 to 346) | 338 (322 to 369) |
| 1x16, halo of 1 MiB | 932 (919 to 970) | 981 (939 to 1,010) |
| 8x3, `tidal`: a step, the transpose, a step during it | 87, 433,600, 481 | 88, 435,300, 416 |
| 4x64, the same | 305, 64,600, 1,441 | 318, 64,200, 1,355 |
| 6x4, 8 MiB: broadcast, reduce, allreduce | 28,875, 28,785, 46,065 | 28,815, 28,780, 46,128 |

**Short messages inside a node were still slower than before** (but see [halos](halos.md)), by 10 to 35%, which is 25 to 50 ns each. No one cause is
left that we know of. The worst runs are unexplained. Before the cures, halos on 4x4 were within 3% at every size, and
`tidal`'s step on 1x24 took 2.56 us against 2.62. One more series, on 8x3 and 6x4, was disturbed by other work and had
both builds up to 20 times slower.

## The bars for uneven calls
Three runs each, in turn, before the last cure. `bench/fft.py` on 6x4, forward and back:

| | Shoal | MPICH |
|---|--:|--:|
| 64 cubed | 4,915 (4,824 to 4,989) | 5,539 (5,368 to 5,697) |
| 192 cubed | 140,019 (139,375 to 141,938) | 148,540 (147,392 to 149,607) |

The link alone takes 100 ms of the larger. In an earlier single run, perhaps disturbed, MPICH was ahead at 192 cubed
(154,932 to our 156,215). Open MPI took 48,026 and 189,848 then, and Intel MPI 27,794 and 1,446,280; they were not run again.

`bench/alltoallv.c` on nodes of 7, 1, 5, 3 and 8, where a tenth of the ranks have nine tenths of the data. Our worst run
beat every peer's best:

| | Shoal | MPICH | Open MPI | Intel MPI |
|---|--:|--:|--:|--:|
| to send | 20,692 | 24,784 | 26,431 | 23,519 |
| to receive | 20,600 | 21,190 | 24,572 | 21,151 |
| half of each | 18,394 | 22,611 | 23,429 | 20,185 |
