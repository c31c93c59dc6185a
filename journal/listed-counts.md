# A commit among 196,608 ranks

**Problem.** The copies of a checkpoint travel as an alltoallv, since only collectives are paced beside a step. Each rank has one block to send and one to receive.
But it built counts for all ranks, and its node added up a word for each. The aim is 256 KiB a rank beyond the copies.

| Option | |
|---|---|
| Plain messages, or a neighbourhood collective | Not built. They need no table, but are not paced, and [cost more](resilient-loop.md#copies) |
| A new collective on the direct route | Not built. Each rank has a window of its own there, which on a slow link is a long queue. It would be a second path for data that must not be lost |
| A small communicator for each pair of nodes | Not built. With uneven nodes, the partners form one long cycle |
| **The same plan, from shorter lists** | Chosen |

Three changes, all [in the planner](../crates/plan/src/vector/listing.rs):

1. `Counts` may list only some blocks.
2. If no rank of a node has many blocks, each sends the others only its entries that are not zero. That takes one collective of the node in place of two. Each node chooses for itself, since the plan is the same, step for step. A program's own sparse alltoallv gains too, but still passes counts for all ranks.
3. The slabs of a single run follow from their number. **This was not foreseen:** with the first two alone, each rank still held a table of its node's 51,000 slabs.

The production planner, for one rank, on a busy machine (measured once each; peak heap, and the processor time of a new plan):

| Images of 48 MiB | 512x64 | 1,024x192 |
|---|--:|--:|
| Counts for all ranks | 3,169 KiB, 6.8 ms | 18,139 KiB, 24 ms |
| Listed | | 9,330 KiB |
| Listed, and no table of slabs | 50 KiB, 1.7 ms | **114 KiB**, 5.4 ms |
| The same with images of 64 KiB | 47 KiB, 0.16 ms | 113 KiB, 0.21 ms |

The first row leaves out the old table of slabs. The 5.4 ms are a pass over the node's slabs, to find the rank's own.
[A test](../crates/sim/tests/budget.rs) holds the 256 KiB. A node whose partners are on two nodes has two runs, and still builds the table.

## What is still over

| At 1,024x192, by the same method | |
|---|--:|
| A restore: the allreduce of one bit for each rank, with its scratch | 484 KiB |
| A restore: the allreduce of each node's labels | 644 KiB |
| Choosing partners | 115 KiB, of which 40 are kept |

So **a restore misses the aim,** by two and a half times or more. The scratch is some twenty times the vector. Allreduces of 4 KiB each would take about 80 KiB (calculated), but a restore would make
some 25 more of them, and on real machines its time matters more than half a MiB. A restore also gathers a word for each file that any rank's set-up has asked about, which was not measured.

The disk still has a file for each rank.

## Pencil columns

With rows of 384, a column has one rank on each of 512 nodes, and the planner gives each 511 peers. That is **98,112 connections a node**, where the aim is 4,096. At 512x64 it is 16,320. The world's transpose needs at most 2,304.

Nothing was changed. A plan sees one communicator, so it cannot share with the node's 191 other columns.

| Option, calculated | Connections | Price |
|---|--:|---|
| Two stages of 23 | 8,448 | 1.9 times the bytes on the link |
| Three stages of 8 | 4,032 | 2.6 times |
| The node's ranks carry each other's frames | 511 | A live pair then depends on a third process, which [was tried](connections.md) and broke two promises |
