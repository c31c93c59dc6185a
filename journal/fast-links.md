# The transpose on fast links

**Problem.** Shoal was tuned at 2,500 Mbit/s, where the link hid what each byte costs. With the testbed's `--direct`, where the cores set
the pace, its transpose had 0.23 to 0.56 of the best peer's speed.

All figures are emulated on the testbed, with `tidal` and 48 MiB a rank, on 32 cores of one machine. Unless stated they are single runs, and
they vary by about a fifth.

## The first profile showed waiting, not copying

On 2x16 the checksums took 1% of the ranks' time, and most of the rest was polling. There were three causes.

1. **The window was a few hops of a link that was read too low.** One connection gave 20 to 32 Gbit/s and the hop 6 us, so the window was
   about 250 KB. But a grant does not come back in a hop: each end first finishes its slab. A hop now counts as at least 50 us for the window.
2. **One connection cannot fill a fast link.** The gauge now has up to 16 pairs of ranks send at once. It reads 64 to 80 Gbit/s on 2x8, where it read 32 to 40.
   Doubling the pairs for as long as that paid was tried first. Processes that have just woken share cores for some milliseconds,
   so it nearly always stopped at two. All pairs are now tried at once, eight times.
3. **One rank unpacked at a time.** A slab holds the same part of each sender's run, and with blocks of 1.5 MiB, 140 slabs in a row were for one
   rank. The ring holds 68. Rounds now step through the run by the golden section, as those of an alltoallv already did.

## Passes over a byte that leaves its node

| Pass | Staged | Direct, before | Direct, now | Processor seconds for each GB |
|---|---|---|---|---|
| Pack into a slab | yes | | | not measured apart |
| Checksum, at each end | yes | yes | yes | 0.15 for both. The first pays for fetching the bytes |
| Copy into the socket, and its pages | yes | yes | yes | 0.16 |
| Copy for sending again | yes | yes | only if unacknowledged when the call ends | 0.33 with the next but one |
| Copy out of the socket | yes | yes | yes | under 0.32 |
| Copy to its place | yes | yes | yes, round the cache | |
| Unpack | yes | | | 0.2 |

The seconds are from `perf` on 2x4, on a busy machine, before the last column but one was changed. The copy out of the socket shares its
symbol with single copies inside a node.

**A payload stays where it is** if its owner promises not to change it: a collective's input, or a long message's buffer. The engine releases
such payloads before the request ends, and only those still unacknowledged are then copied. Waiting for the acknowledgement instead would
have tied a send to the receiver's program.

**Receiving in place was not built.** Open MPI does it, and spends 3,800 samples in the copy out of the socket. Shoal spent 2,800 there, into a
buffer that stays in the cache, and a copy round the cache should cost about the difference. That is an estimate. It would also leave a partly filled
user's buffer in a channel's hands when a call fails.

## The direct route

`flat` already sent each block from its rank. But its order, rank + 1, rank + 2 and so on, left half the ranks of 2x16 idle at either end, its pieces were cut
to 8 KB at 64 ranks a node, and each rank had credit of its own. It now goes node by node under the node's window.

| Transpose, ms; a step during it, us | 2x16 | 8x4 |
|---|---|---|
| Open MPI | 79; 1,877 | 69; 2,578 |
| Intel MPI | 81; 200 | 62; 2,954 |
| Staged, before | 218; 41 | 205; 470, on another machine |
| Staged, now | 93; 251 | 132; 667 |
| Direct, 4 pieces of 64 KiB on their way to a rank | 56; 362 | 64; 390 |
| 4 of 128 KiB | 56; 335 | 60; 657 |
| 4 of 256 KiB | 52; 470 | 62; 1,168 |
| **2 of 128 KiB** | **49; 240** | **58; 500** |

The cost model chooses it where packing would take more than a sixteenth of the link's time. On a link of 2,500 Mbit/s it stays with the staged
route: on 7x1 the direct one was as fast, but steps beside it took 936 us against 432.

## Shifts

A step needs every rank two or three times, and each time it finds one that has just taken up a slab. So a rank that waits for a small call
now does its bulk work once, after its own first part, and then leaves it for up to 200 us. [Fitted slices](pacing.md) have since replaced that.

| A step during a transpose, us; that transpose, ms | Without shifts | With |
|---|---|---|
| `--direct` 2x16, two runs each | 362, 344; 58, 55 | 171, 153; 66, 59 |
| `--direct` 4x8 | 408, 519; 65, 66 | 246, 287; 71, 74 |
| 8x3 with `--express 46`, where a step alone takes 90 | 284, 273; 446 | 177 to 254; 463 to 483 |
| 8x3 without priorities | 440, 442; 465, 467 | 425 to 477; 471 to 521 |

The pause was 150 to 300 us in these runs. With the final figures, 16 runs on 2x16 gave a median step of 210 us. So shifts buy a third of
the step for about a tenth of the transpose, and where the switch has no priorities they buy nothing.

**The wide window behind a switch with priorities was a wrong guess.** We expected it to cost the steps nothing there. It took them from 177 to 326 us,
so the gauge does not look for priorities.

## On another machine

The peers did better on 32 cores of an AMD processor, whose host was at times busy. These are Shoal's speed over the best peer's at 7ec5a91, each a median of three runs.

| `--direct` | Allreduce | Transpose | A step during it | That transpose |
|---|---|---|---|---|
| 2x16 | **0.71** | **0.65** | 4.17 | **0.70** |
| 4x8 | 1.46 | **0.89** | 3.62 | 0.90 |
| 8x4 | 1.02 | **0.92** | 4.44 | 0.89 |
| 4x64 | | **0.43** | | |
| 8x3 on the wire, with `--express 46` | | | 15.65 | **0.85** |
| 8x3 on the wire | 1.02 | 1.02 | 8.31 | **0.88** |

Bold figures miss their aims. The last was 1.01 before shifts and with CUBIC forced. The `--direct` sweep on 6x4 gave 1.28, and its worst row 0.75.

## What is left

- **Dense nodes.** On 4x64 with 12 MiB a rank, 8 ranks to a core, Intel MPI took 183 ms, the direct route 346 to 391, and the staged one 516.
  We have not profiled that.
- **An alltoallv has no direct route,** and the staged route still copies each slab for sending again.
- **Four transposes of about 95 beside steps took 200 ms longer,** all under BBR; none of 22 did under CUBIC. BBR drains its queue for 200 ms now and
  then, which is our guess. On 8x3 without priorities a transpose beside steps took 465 to 620 ms under BBR, and 443 to 549 under CUBIC.
- **The forecast** has not been checked against these runs, nor run again.
