# Halos: buffers that change owners, and a shorter path

**The problem.** After [two rounds of tuning](long-halos.md), halos on 1x16 had 0.76 of the best peer's speed.

Times are measured, in us for one exchange with four neighbours that also fills and checks its buffers. The machines are virtual.

## The roofline
A bare exchange on 16 cores, with no MPI. Medians of seven batches, with the variants in turn. Long messages go in pieces of 32 KiB, and all but the first row of single copy read them once more, as the guard does.

| Zen 3 | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| Filling, checking and signalling, with no payload moved | 0.58 | 1.29 | 5.3 | 39 | 296 | 1,363 |
| A ring of 128 KiB | 0.60 | 2.35 | 13.6 | 96 | 762 | 4,522 |
| The same, written round the cache | | 2.52 | 9.2 | 69 | 533 | 4,163 |
| **Two swap buffers each** | | 2.08 | 7.8 | 55 | 440 | 3,479 |
| The same, read round the cache | | | | | 870 | 3,742 |
| The whole message in the send, round the cache | | | | | 539 | 4,028 |
| Single copy | | | | 125 | 777 | 3,009 |
| Single copy with a guard's pass | | | | | 822 | 3,861 |

A ring's line crosses between the cores twice for each use. A [swap buffer](../crates/shoal/src/shm/swap.rs) is written by whoever read it last, and crosses once.
Zen 5 gave the same order, except that single copy lost at 1 MiB too: 4,348 against 2,790. Prefetching for writing, `rep movsb`, hand-written loops and pieces of 16 or 64 KiB gained nothing over `memcpy`.
