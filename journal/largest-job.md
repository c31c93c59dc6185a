# The main job on 1,024 nodes of 192

The aim is 1,500 whole steps a second beside a transpose at 80% of a link of 200 Gbit/s. **It is missed, and the whole has not been simulated.**

## The transpose at 256 bytes a pair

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

**The transpose was not.** On 512x64 it takes 2,550 core-seconds, and here it has many times the steps. Nor were the allgathers, or the other long algorithms.

## A paused node

**Simulated** once by `make largest-job`, during halos and barriers: the last of 196,416 survivors had its error after 7.2 s.
**When they step again is not known.** Each simulated rank builds the new group by a pass over all ranks, and the run was stopped after 32 minutes of processor time. On 40x4 they step again after 7.2 s.

## Memory

No rank was weighed at this size. A split takes 1.5 MiB [while it runs](large-tables.md). A rank that all others send to before it receives would hold 8 MiB, by the [40 bytes a sender](flood.md) of 32,768.
