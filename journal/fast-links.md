# The transpose on fast links

**Problem.** Shoal was tuned at 2,500 Mbit/s, where the link hid what each byte costs. With the testbed's `--direct`, where the cores set
the pace, its transpose had 0.23 to 0.56 of the best peer's speed.

All figures are emulated on the testbed, with `tidal` and 48 MiB a rank, on 32 cores of one machine. Unless stated they are single runs, and
they vary by about a fifth.

## The first profile showed waiting, not copying

On 2x16 the checksums took 1% of the ranks' time, and most of the rest was polling. There were three causes.

1. **The window was a few hops of a link that was read too low.** One connection gave 20 to 32 Gbit/s and the hop 6 us, so the window was
   about 250 KB. But a grant does not come back in a hop: each end first finishes its slab. A hop now counts as at least 50 us for the window.
2. **One connection cannot fill a fast link.** With up to 16 pairs of ranks sending at once, the gauge read 64 to 80 Gbit/s on 2x8, where it had read 32 to 40.
   Doubling the pairs for as long as that paid was tried first. Processes that have just woken share cores for some milliseconds,
   so it nearly always stopped at two. All pairs are now tried at once, in [a flood](machine.md#fast-links).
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
now does its bulk work [once](../crates/engine/src/shifts.rs), after its own first part, and then leaves it for up to 200 us.

| A step during a transpose, us; that transpose, ms | Without shifts | With |
|---|---|---|
| `--direct` 2x16, two runs each | 362, 344; 58, 55 | 171, 153; 66, 59 |
| `--direct` 4x8 | 408, 519; 65, 66 | 246, 287; 71, 74 |
| 8x3 with `--express 46`, where a step alone takes 90 | 284, 273; 446 | 177 to 254; 463 to 483 |
| 8x3 without priorities | 440, 442; 465, 467 | 425 to 477; 471 to 521 |

The pause was 150 to 300 us in these runs. With the final figures, 16 runs on 2x16 gave a median step of 210 us. So shifts buy a third of
the step for about a tenth of the transpose, and where the switch has no priorities they buy nothing. On slow links, [pacing](pacing.md) has since replaced them.

**The wide window behind a switch with priorities was a wrong guess.** We expected it to cost the steps nothing there. It took them from 177 to 326 us,
so the gauge does not look for priorities.

## Dense nodes

On 4x64 with 12 MiB a rank, 8 ranks share a core. The direct route took twice Intel MPI's time, and four fifths of a profile was yielding.
With Linux's grouping by session switched off it took 215 ms, so the cause is the one in [crowded-cores](crowded-cores.md): under Hydra a
yield hands the core to nobody, and a rank with work gets no more of it than seven without.

| A rank that waits for pieces | 2 on their way to it | 8, and 8 times the window |
|---|---|---|
| Yields | 350 to 580 | 325 to 420 |
| Sleeps on its sockets, while a sentry polls | 600 to 670 | 415 to 440 |
| Sleeps on its sockets, with no sentry | 305 to 360 | 240 to 285 |
| Sleeps for 100 us | | 255 to 305 |
| Sleeps for 400 us | | 220 to 280 |
| **Sleeps for 1 ms** | 255 | **205 to 245** |
| Intel MPI | | 193 to 246 |

Times are in ms. Being woken for each piece, grant and acknowledgement costs about as much as reading them, so a timer wins. The wider window added
nothing to the 8 pieces and doubled the steps beside it, so it was not kept. Nor did it help to drop all grants. Only large all-to-alls and allgathers
sleep in this way, since a pipeline with a few slabs on their way would wait a millisecond for each.

## Two faults in the staged route

**Two leaders did double work.** On 2x16 the slabs were dealt in 16 parts to 14 leaders. A profile of each rank showed those two busy and the rest waiting.
The parts are now chosen so that no leader has an eighth more than its share. The transpose went from 90 to 81 ms on 2x16.

**A tie chose two copies.** On an AMD machine the direct route had only 0.65 of the best peer's speed, and we blamed its caches. A profile there showed
blocks inside the node going through shared space. Forced to one copy it took 78 ms, forced to two 202, and Open MPI 92. Where the cost model takes the link for the
limit, both cost the same, and the first in the list won. A thirty-second of the node's own copying now always counts, at the speed of memory and not of the cache.

**The copy for sending again stays.** Leaving it out, which is unsafe, gave 72 and 82 ms on 2x16 against 81 and 81, and 109 and 88 on 4x8 against 88 and 94.
That is the most that a safe design could gain. Slabs of 400 KB and a ring of half the depth changed nothing either; slabs of 64 KB cost a fifth to a half.

## Credit without room

The test that a strided buffer is not copied whole began to fail under load, by up to 21 MB. Most of that was its own: plain buffers failed it too, since a lane that
outgrows its memory maps it afresh, and two rounds no longer warmed it up. But with four rounds, 2 of 28 runs still grew by 8 MB. A blocking call grants eight windows ahead,
which is more than its ring holds, so a slow unpacker left slabs in its leader's private memory. A slab is now granted only when the one a window before it has a berth,
and 56 runs passed. Waiting for its own berth was tried first. The ring of the main job is one window, and the simulated transpose then took 22 ms where the link needs 16.

## Against the peers

`accept fast` at d92af0a, on 32 Intel cores: 11 of 17 bars. Figures are Shoal's speed over the best peer's, each a median of three runs. Bold ones miss their bars.

| | Allreduce | Transpose | A step during it | That transpose |
|---|---|---|---|---|
| `--direct` 2x16 | **0.67** | **0.83** | 1.03 | **0.79** |
| `--direct` 4x8 | 1.80 | **0.91** | 3.57 | 0.85 |
| `--direct` 8x4 | 1.26 | 1.10 | 5.82 | 0.99 |
| `--direct` 4x64 | 0.85 | 1.01 | 0.56 | 0.71 |
| 8x3 with `--express 46` | 1.03 | 1.04 | 21.0 | 1.02 |
| 8x3 | 1.00 | 1.02 | 11.3 | 1.01 |

With priorities, the step during the transpose took 143 us against 89 alone, and its p99 was 502. Without, it took 300.
**That was a good spell.** Nine later runs with priorities gave 172 to 221 us six times, and 321, 366 and 423. We do not know what the slow ones had in common;
start-up found the shaper in 12 starts of 12.
The staged route, forced on 2x16, had **0.74** of Open MPI's speed, against an aim of 0.75. The `--direct` sweep on 6x4 gave **0.87**, and its worst row **0.59**.
`accept speed` held 14 of 16: the p99 of the allreduce on 8x3 was **0.87**, and the allreduce on 4x64 **0.92**.

**What bounds the misses.**
- A transposed byte is checksummed twice and copied once more than under Open MPI. On two nodes, where Open MPI is at its best, that shows in full.
- The worst rows of the sweep are small rooted calls and the barrier. No rank leaves before all have entered, so every node hears from every other.
  The sweep also drifts with the machine: other runs of this code gave 1.06 to 1.19, and those of 6873b5f 1.12 to 1.34. We cannot rule out a loss.
- The allreduce on 2x16 is not explained. Intel MPI took 6.4 us in one minute and 12 in another, while Shoal took 10.5 and 13. Spinning 16 times as long, binding,
  CUBIC and an unmarked lane changed nothing. On 2x1 Shoal is within a tenth.
- The allreduce on 4x64 is bound by [Hydra's sessions](crowded-cores.md#what-bounds-it).

## Against earlier versions

Alternating runs on 32 AMD cores whose host was at times busy: five of 0162ec0 with 3c81d12, and three of the baseline with d92af0a, whose medians were within about a
tenth of those below but for the step on 4x64. Each cell is the median, and then the range.

| | Baseline, da8c0db | 0162ec0 | Now |
|---|---|---|---|
| 8x3: a step during a transpose, us | 831 (498 to 991) | 565 (457 to 865) | 400 (364 to 455) |
| The same with `--express 46` | 666 (465 to 750) | 525 (450 to 914) | 230 (180 to 308) |
| 8x3: the step alone, us | 165 (115 to 219) | 134 (104 to 306) | 130 (102 to 434) |
| 8x3: the transpose alone, ms | 580 (490 to 771) | 443 (435 to 489) | 435 (433 to 471) |
| `--direct` 2x16: the transpose, ms | 246 (240 to 1,775) | 190 (183 to 270) | 68 (64 to 81) |
| A step during it, us | 164 (118 to 3,480) | 107 (73 to 143) | 370 (34 to 2,129) |
| `--direct` 8x4: the transpose, ms | 210 (179 to 395) | 210 (191 to 256) | 94 (87 to 211) |
| A step during it, us | 273 (213 to 1,100) | 368 (261 to 702) | 632 (514 to 884) |
| `--direct` 4x64: the transpose, ms | 3,729, 3,974 and a timeout | 926 (874 to 4,323) | 304 (293 to 334) |
| A step during it, us | 3,689, 4,424 | 2,717 (1,968 to 9,884) | 8,325 (6,190 to 9,337) |

**Where the cores set the pace, a step during a transpose is now two to three times as long,** and the transpose is over in a third to a half of the time. The cores that
used to wait for it now move it. On this machine the step behind priorities is 1.7 to 2.1 times the step alone, and its p99 was under 667 us in only 2 of 8 runs.

## What is left

- One transpose in about 40 stalls for 200 ms under BBR, with no packet lost. None of 120 did under CUBIC. We guess at BBR's pacing.
  Beside steps on 2x16 it may be commoner: it hit 2 of the last 14 runs.
- For blocks of 32 KiB on `--direct`, the cost model packs where the direct route is a fifth to a third quicker.
- With one rank a node, pacing may cost the transpose: on 16x1 it took 200 to 306 ms beside steps, and 200 to 251 before. That rank is busy with its steps when its turn comes.
- Fewer passes for long messages: [point to point](point-to-point.md) has the figures.
