# Long messages between nodes, ended by a receipt

**The problem.** A halo of 1 MiB had 0.6 to 0.7 of the best peer's speed. Its sender copied each fragment to a snapshot, which the kernel copied again, and at the end copied all that was unacknowledged.

[Lingering for the acknowledgement](with-the-rts.md) had been taken out: it came late, and a receiver that left made a delivered send look hopeless. A *receipt* is a frame of the engine's, a second CTS.
The message waits in the state that a single copy's does. The receipt first took the bulk lane, to acknowledge the fragments there, and we wrongly held that no departure could [overtake it](bugs/receipt-is-overtaken.md).
It costs a round trip, so only a sender with other work on a fast link asks for one: the very one that sends no head.

## The options
One build with [switches](long-switches.patch), which took turns inside one job. Emulated on 2x8 with a kernel bridge, on 16 cores of a busy machine. In us for an exchange of 1 MiB, medians of 11 batches.

| | First job | Second |
|---|--:|--:|
| Before | 4,435 | 3,362 |
| Receipts | 3,960 | |
| **And fragments of 256 KiB** | | 2,569 |
| And their checksums kept from the guard's pass | 3,053 | 2,573 |
| The same with 128 KiB; with 1 MiB | | 2,810; 2,520 |
| The same with 256 KiB, spliced | 3,829 | |
| The same, not spliced, and stored round the cache | | 2,713 |
| Intel MPI, in a job of its own | 2,824 | |

- **Splicing lost,** which we had expected to win. At 256 KiB it took 676 for 537. We suppose that pinning small pages costs more than copying warm ones.
- Keeping the guard's checksums gained nothing, since the pass that they save warms the cache for the kernel. And a changed buffer would have looked like a damaged link for each window of it.
- In a later build, with a first fragment of 128 KiB, 2x8 took 3,231 for 3,748, and 4x4 3,362 for 4,220.

## Smaller changes
- A message that goes with its RTS was summed twice by its receiver. If the frame's verified checksum is the guard, it is now just copied: 475 for 489, and 510 for 537.
- On Zen 5 a plain sum weaves the CRC instruction into the widest multiplier too. A bare loop on data in the cache sums 92 GB/s for 55. It was not timed alone in the library.

## What gained nothing

| Tried | Without | With |
|---|--:|--:|
| 256 KiB between nodes: a receipt in place of the RTS's own frame | 489 | 513 |
| No passes inside `MPI_Isend` | 524, 623 | 502, 611 |
| Never a single copy from a busy neighbour, which would end overlap | 524, 623 | 461, 598 |
| 1 MiB on 1x16: storing round the cache | 2,384 | 2,517 |
| Single copy; in parts of 256 KiB | 2,384 | 2,844; 2,653 |
| Moving it inside `MPI_Isend` | 1,375 | 2,734 |

## Where it stands
Release builds on a quiet machine of 32 cores, three runs in turn, in us. 4x8 is emulated. The peers are Open MPI, Intel MPI and MPICH; MPICH on UCX was not run.

| | Before | Now | Best peer | Speed, by medians | Bar |
|---|--:|--:|--:|--:|--:|
| 4x8, 256 KiB | 1,781, 1,659, 1,352 | 1,884, 1,590, 1,535 | 1,231, 1,331, 1,133 | 0.77 | 0.8 |
| 4x8, 1 MiB | 11,086, 11,114, 9,780 | 10,644, 9,428, 9,749 | 8,752, 7,467, 7,909 | 0.81 | 0.8 |
| 1x16, 256 KiB | 701, 564, 530 | 578, 478, 509 | 922, 701, 711 | 1.40 | 1.0 |
| 1x16, 1 MiB | 5,646, 5,535, 4,179 | 5,092, 3,544, 3,781 | 4,117, 2,664, 2,657 | 0.70 | 1.0 |

The ranges overlap in every row, so these runs alone prove no gain. At 256 KiB the receiver still reads into a buffer of its own and copies, and the CTS is a write.
Inside a node the cores of one job differed by three times in filling their own buffers, and the ring makes the slowest copy both ways.
