# Point to point

**The problem.** The bar is 0.9 of the best peer, for `bench/pingpong.c` and `bench/halo.c`. Between nodes we were
close. Inside one, a stream of 8-byte messages was at 0.38 and the latency of 256 KiB at 0.43.

All figures are measured on a quiet 32-core virtual machine, those between nodes over the testbed's emulated links.
Inside a node single runs differ by up to 1.7 times, for the peers too; we guess that two cores sometimes share a
physical one. Options were therefore compared by the median of five runs on two fixed cores.

## One copy or two
Latency, and time for each message of a stream, us:

| | 32 KiB | 256 KiB | 4 MiB |
|---|---|---|---|
| the receiver reads with `process_vm_readv`; ring of 128 KiB | 6.4, 5.9 | 55, 38 | 514, 484 |
| pieces of 16 KiB through that ring, with longer prefetches | 6.2, 5.6 | 32, 28 | 415, 408 |
| pieces of 8 KiB, ring of 512 KiB | 6.4, 3.7 | 35, 32 | 478, 466 |
| pieces of 32 KiB, ring of 256 KiB | 6.3, 4.8 | 31, 26 | 403, 411 |
| pieces of 32 KiB, ring of 512 KiB (kept) | 6.3, 3.6 | 32, 25 | 392, 395 |

We had assumed that one copy must win. But two run side by side on two cores, and pin no pages. They are twice the
work, so they are used only when the sender has a core to itself and nothing pending but sends to that receiver. A
halo, a fan-out and a crowded node keep the single copy. The price: if a lone `MPI_Isend` is followed by computing,
the sender's service thread has to move it, and starts 1 to 2 ms later. 32 KiB always travels whole; its stream
gained from the larger ring, which overflows less often into the heap.

## Cache lines and pages
| Latency, us | 8 B | 256 B | 4 KiB |
|---|---|---|---|
| before | 0.49 | 0.62 | 1.46 |
| ring mapped at once; writer claims the next lines, reader prefetches the payload | 0.41 | 0.54 | 1.28 |
| and `cldemote` on short records (kept) | 0.41 | 0.49 | 1.29 |

`cldemote` on long records more than doubled the time of 4 MiB.

## The cost of a call
A stream of short messages is bound by the receiver's instructions, not by the ring. `MPI_Waitall` now takes the lock
once for 64 requests, a flurry of calls reads the clock once in 16, and requests do not count references to the
predefined communicators. Under `perf` that took 455 ns a message to 367. [Short messages](short-messages.md)
and [halos](halos.md) go on from there.

## The round trip of a pull
A message over 64 KiB to another node waits for its pull, and the link stood idle meanwhile: 256 KiB took 150 us longer
than with Intel MPI or MPICH. Now its first 64 KiB, the *head*, leave at once. They are paid for with credit like
a short message, so early data stays bounded, and go only if no other long message to that receiver is under way.

| | Latency of 256 KiB, us | Halo of 256 KiB on 4x4, us |
|---|---|---|
| no head | 1,065 to 1,085 | 7,718 to 7,870 |
| head in the offer's frame | 1,096 | |
| head in a frame of its own (kept) | 927 to 933 | 7,185 to 7,331 |

The first attempt failed because a frame is handled only once it is whole, so the head delayed the pull by as much as it
saved. Now the pieces, on the other lane, may overtake the head, and a receive waits for both. From 32 members on a
sender's first allowance is too small for a head, and its first long message earns it more from the reserve. The head is
a fixed size, so it covers the whole round trip only up to about 5 Gbit/s at 50 us.

A head did not serve a halo of 100 KiB, which took 3,685 and 3,751 us on 4x4 where the link needs 2,620. We believe that each
pull waits behind its own node's heads, so the two directions take turns. Messages of up to 128 KiB now travel whole to another
node, and a raised allowance holds two of them: 2,671 and 2,697 us, against Intel's 2,681 (alternating runs).

## Short halos between nodes
They seemed to be at 0.86, and we looked for a bottleneck. There was little to find. The same binary takes 72 to 80 us
from one run to the next, and we had compared one run of ours with the peers' best. Two ideas were tried
by switching them on and off every 32 ms inside one run, which removes that noise (8 B, median of batches, two runs):

| | us |
|---|---|
| as it is | 69.9, 68.6 |
| yield once in 32 passes, not in each | 69.9, 68.6 |
| spin on `recv` for the last two sockets that spoke, and on `epoll_wait` once in 8 passes | 70.0, 68.6 |
| both | 70.4, 68.3 |

Neither was kept. An exchange's four sends take 6.0 to 6.3 us, against Intel's 6.4 to 6.6, and its four `MPI_Irecv` 1.2
against 0.6. In seven alternating runs of `bench/halo.c`'s short sizes:

| Median (range), us | Shoal | Intel MPI | Ratio |
|---|---|---|---|
| 8 B | 77.0 (74.5 to 79.6) | 75.5 (71.2 to 78.6) | 0.98 |
| 256 B | 79.3 (75.7 to 84.5) | 76.6 (73.9 to 80.6) | 0.97 |
| 4 KiB | 128.5 (115.3 to 137.0) | 123.3 (118.5 to 127.5) | 0.96 |

Five more turns at 6d073b5, with Open MPI too, gave medians of 75.1, 77.1 and 120.8 us: 0.97, 0.98 and 0.96 of the
better peer's. A ping-pong of 256 KiB then took 940.

Single pairs of runs still fall under 0.9 now and then: without link-time optimisation we saw 0.84 against Intel and
0.86 against Open MPI.

## Against the best peer
    make compare-messages        # as root, on a quiet machine of 32 cores: about three minutes after the build

Measured at 7635f17, with emulated links between nodes. Medians of five alternating runs inside a node, of three on 2x1
and of two on 4x4, in us. The peer is the best in that row of MPICH (M), Open MPI (O) and Intel MPI (I). Misses are in bold.

| | Latency | Peer | Ratio | Stream | Peer | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| 8 B, inside | 0.308 | 0.329 O | 1.07 | 0.155 | 0.112 O | **0.72** |
| 256 B, inside | 0.312 | 0.357 I | 1.14 | 0.153 | 0.172 I | 1.12 |
| 4 KiB, inside | 1.03 | 1.11 I | 1.08 | 0.485 | 0.792 M | 1.63 |
| 32 KiB, inside | 6.16 | 4.75 I | **0.77** | 3.63 | 3.65 I | 1.01 |
| 256 KiB, inside | 31.4 | 28.5 I | 0.91 | 25.9 | 23.5 I | 0.91 |
| 1 MiB, inside | 102 | 94.1 I | 0.92 | 102 | 97.5 I | 0.95 |
| 4 MiB, inside | 397 | 390 I | 0.98 | 414 | 397 I | 0.96 |
| 8 B, between | 59.3 | 59.2 M | 1.00 | 4.12 | 4.76 M | 1.16 |
| 256 B, between | 61.3 | 61 I | 1.00 | 5.16 | 5.66 O | 1.10 |
| 4 KiB, between | 76 | 77.9 I | 1.03 | 15.5 | 15.5 I | 1.00 |
| 32 KiB, between | 176 | 174 M | 0.99 | 108 | 108 I | 1.00 |
| 256 KiB, between | 932 | 931 M | 1.00 | 848 | 853 O | 1.01 |
| 1 MiB, between | 3,460 | 3,645 M | 1.05 | 3,395 | 3,442 O | 1.01 |
| 4 MiB, between | 13,578 | 14,227 I | 1.05 | 13,594 | 13,926 M | 1.02 |

| Halo | 1x16 | Peer | Ratio | 4x4 | Peer | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| 8 B | 3.16 | 2.13 O | **0.68** | 77 | 74.7 I | 0.97 |
| 256 B | 3.27 | 3.09 O | 0.95 | 79.9 | 77.8 I | 0.97 |
| 1 KiB | 5.56 | 6.31 O | 1.13 | 93.8 | 85.4 I | 0.91 |
| 4 KiB | 10.3 | 11.3 I | 1.10 | 127 | 120 I | 0.94 |
| 16 KiB | 32.4 | 24.5 I | **0.76** | 427 | 426 I | 1.00 |
| 32 KiB | 44.8 | 40.5 O | 0.90 | 854 | 852 I | 1.00 |
| 64 KiB | 74.6 | 70.5 O | 0.94 | 1,710 | 1,705 I | 1.00 |
| 100 KiB | 105 | 92.7 O | **0.89** | 3,741 | 2,671 I | **0.71** |
| 256 KiB | 240 | 221 I | 0.92 | 7,368 | 7,068 I | 0.96 |
| 1 MiB | 896 | 867 O | 0.97 | 28,381 | 28,372 I | 1.00 |

Inside a node a ratio moves by about 0.1 from one series to the next. A series a quarter of an hour earlier, before
[trades](halos.md#trades), had 0.92 for the latency of 8 B, 0.82 for the stream of 256 KiB, and 0.62 and 0.86 for the halos of 8 B and
16 KiB. [Halos](halos.md#what-is-left) says what bounds the misses there. The halo of 100 KiB between nodes had never been timed
before. It is no regression (82afd06 took 3,568 us, and 1,955, 3,908 and 4,733 at 72, 128 and 160 KiB), and has [since been mended](#the-round-trip-of-a-pull).

In an earlier series, the 8-byte SUM on 7,1,5,3,2,6, cyclic, took 98.0 and 85.3 us against Intel's 80.5.

One more series, at ecd425c, had every row between nodes at 0.94 or better. Inside a node five missed: the stream of 8 B (0.64), the
latency of 32 KiB (0.78) and 256 KiB (0.89), and the halos of 8 B (0.79) and 16 KiB (0.82). The latency of 8 B was at 1.15 there, and
at 0.76 in `make compare` minutes later, as was the halo of 8 B at 0.67. The cyclic SUM was at 0.95.

## Where the cores set the pace
With the testbed's `--direct`, streams of 256 KiB are level with the best peer, and ping-pongs of 1 MiB ahead. From 16 to 256 KiB halos lose. To
see why, we left passes out, which breaks the promises and was never meant to stay. A halo on 4x4, best of three short runs, us:

| | 16 KiB | 32 KiB | 100 KiB | 256 KiB |
|---|--:|--:|--:|--:|
| as it is | 73 | 102 | 256 | 765 |
| no checksums | 70 | 98 | 250 | 701 |
| no copy for sending again | 66 | 85 | 231 | 674 |
| neither | 70 | 91 | 229 | 652 |
| the best peer | 56 | 74 | 187 | 646 |

We had suspected the checksums, but the copy costs more. A halo's send ends before any acknowledgement can come, so it must be made.
What remains without both is, we believe, the copy from the receive buffer to its place, and the halo's half inside the node.

These gained nothing, and were not kept:
- Leaving a whole message in place until the next pass, in the hope of an acknowledgement. The stream of 32 KiB took 11.9 us against 12.4 at best,
  and longer by the median.
- Making that copy with stores that go round the cache.
- Pieces of 256 KiB. The stream of 1 MiB took 519 us against 285.
- Spinning between yields. The latency of 8 B was 5.3 us against 5.4, and halos were faster in one series of two.

## The latest ratios
Shoal's speed over the best peer's, by medians of three to five runs. Between nodes the links are emulated, and on the wire the peers ran
twice, earlier. MPICH, the slowest inside a node, ran twice there. Latency and streams are on 1x2 and 2x1, halos on 1x16 and 4x4. Misses are in bold.

| | 8 B | 256 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| inside, latency | 1.28 | 1.08 | 1.05 | 0.95 | 0.93 | 0.98 |
| inside, stream | **0.79** | 1.50 | 2.14 | 1.05 | **0.88** | 0.98 |
| inside, halo | **0.88** | 1.08 | 1.20 | **0.87** | 0.92 | 0.91 |
| wire, latency | 1.00 | 1.01 | 1.01 | 0.98 | 1.00 | 1.05 |
| wire, stream | 1.02 | 1.04 | 0.98 | 1.00 | 1.00 | 1.01 |
| wire, halo | 0.95 | 0.94 | 0.93 | 1.00 | 0.94 | 1.00 |
| `--direct`, latency | **0.83** | **0.85** | **0.84** | **0.78** | **0.78** | 1.50 |
| `--direct`, stream | **0.88** | 1.06 | 1.01 | **0.75** | 0.98 | 1.21 |
| `--direct`, halo | **0.88** | 0.90 | **0.87** | **0.71** | **0.78** | **0.89** |

Halos of 16, 64 and 100 KiB are at 0.91, **0.87** and **0.84** inside, and **0.76**, **0.66** and **0.66** with `--direct`. A disturbed series had those
of 32 and 64 KiB inside at 0.8, as it had the build before these changes. Four senders inside a node, with posted receives and from any rank, are at
**0.56** and **0.79** for 8 B, 1.5 and 1.9 for 1 KiB, and 0.90 and **0.87** for 32 KiB.

- **8 B inside** is bound by the receiver's 1,600 instructions. With four senders, a third of its time goes to filing receives and searching the shelf.
- **Halos of 32 to 100 KiB inside** are single copies, and each pays 3 to 5% for [proving whose memory it read](single-copy-identity.md).
- **The stream of 256 KiB inside** is two copies through the ring, as Intel MPI's are. We do not know why those are faster.
- **Short messages with `--direct`** take 1 us more than Intel MPI's, and as long as Open MPI's and MPICH's. The profile shows no one cause.
