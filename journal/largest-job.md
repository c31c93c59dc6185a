# The main job on 1,024 nodes of 192

The aim is 1,500 whole steps a second beside a transpose at 80% of a link of 200 Gbit/s. **The link's share holds, and the steps are 27% short.**

## The whole job

**Simulated** at 256 bytes a pair, over the first 12 ms. That is 13 steps, the slow first one among them, and 2% of the transpose, whose start [flatters it](forecast.md). It takes 30 core-minutes and 21 GB.

    make forecast FORECAST='--layout 1024x192 --mbit 200000 --algorithms shoal --parts both --compute-us 300 --halo-bytes 4096 --first-ms 12 --priorities'

| Code | Steps a second | Mean and slowest step, us | Share of the link |
|---|--:|--:|--:|
| Before bulk work was fitted into waits more strictly | 1,029 | 972, 2,051 | 88% |
| d0901e4a | **1,097** | 912, 1,962 | **85%** |

On 32x192, whose allreduce has one hop and not three, the first of those gave 1,600 steps at 59% of the link. Steps alone were not run at full size. On 73x192 they take 623 us of the 667, so the aim leaves a transpose almost nothing.

## Rings for 256 bytes a pair

A node has 48 KiB from each rank for each other node, so slabs are as large as on 512x64, and the small blocks are no trouble: alone, a transpose on 33x192 fills 97% of the link, and one on 73x192 99%.
There, steps alone run at 1,606 a second.
The trouble is the link. Credit must last while ranks compute, and the incoming ring bounds it. Its 20 MiB hold only 0.8 ms.

**Simulated** on 73x192, with 300 bytes a pair. Each row is the first 10 ms, which is 12 or 13 steps, so a few points are noise.

    make forecast FORECAST='--layout 73x192 --mbit 200000 --mib 4 --algorithms shoal --parts both --compute-us 300 --halo-bytes 4096 --first-ms 10 --priorities'

| Incoming ring, MiB | Outgoing | Window | Writers | Steps a second | Share of the link |
|--:|--:|--:|--:|--:|--:|
| 20, as before | 20 | 4 | | 1,303 | 51% |
| 20 | 31 | 4 | | 1,303 | 51% |
| 26 | 26 | 5 | | 1,319 | 57% |
| 26 | 25 | 4 | thrice | 1,308 | 61% |
| 40 | 40 | 4 | | 1,282 | 72% |
| 40 | 40 | 4 | thrice | 1,279 | 64% |
| 40 | 40 | 5 | | 1,301 | 63% |
| 40 | 40 | 5 | thrice | 1,266 | 74% |
| 56, unpacked in smaller batches | 56 | 5 | | 1,263 | 61% |
| **36** | **15** | 4 | | 1,311 | **69%** |

We expected the window to matter, and only the incoming ring does. Two rings of 40 MiB would need a larger shared space, and a job under `ulimit -f` and `ulimit -v` could then make still fewer communicators.
So from 150 Gbit/s on, the incoming ring takes a quarter of the outgoing one, and the room that was left. Slower links have the plans that they had.

## Proofs

`make proofs PROOFS=1024x192` lists the main job's collectives. These 13 were proved, each in about a minute or less: the barrier and the short broadcast by exchange and tree, the short
allreduce by those and by doubling, the long allreduce by the binomial tree, and the long broadcast by the chain. Each allreduce was proved with a fixed order and without.

The eight by exchange and tree were proved again at d0901e4a, for links of 200 Gbit/s. The allgathers and the other long algorithms were not proved.

**The transpose is checked on 12 nodes of the 1,024, which is no proof.** It has 29 billion steps, and the checker's notes would take 500 GB. It can now be [proved one node at a time](../crates/sim/src/checker/symmetry.rs),
in 1 GiB and 26 core-seconds each, so the whole takes over seven core-hours. `proofs --exactly '1024x192 Alltoall 256B streamed:copies=2' --stride 93` checked 339 million steps, on the first node, the last and ten between. All were right, and alike.

## A paused node

**Simulated** once by `make largest-job`, during halos and barriers, shortly before cb578053. The last of 196,416 survivors had its error after **7.2 s**, and had shrunk and met the others again after **9.2 s**. On 128x192 that took 7.4 s.
The run took 21 core-minutes and 39 GB. An earlier one had been stopped after 32, since each rank [built the new group](large-tables.md#groups-are-built-from-ranges) by passes over all ranks.

## Memory

All is **simulated,** and counts allocations. It leaves out the runtime, the node's agent, the allocator's waste, and a transpose's connections, of which a rank has about 25 (calculated).

| A rank holds, KiB | |
|---|--:|
| Its engine and channels after that shrink: the median, and the most | 124, 251 |
| The plans of a step and of the transpose, with a round of each strand | Up to 29, and 40 |
| At most, while [all others send to it](flood.md#six-times-the-senders) | 1,965 |

So the job fits 4 MiB once it runs. **Start-up does not:** each node's leader holds about 15 MiB [until it has written the directory](large-tables.md#start-up) (calculated).
