# Counts that only the two ends know

In alltoallv, gatherv and scatterv no rank knows all counts, but a plan is a pure function of what a rank knows, and a
leader has to know the length of what it carries.

## Options

| | Verdict |
|---|---|
| A message for each pair of ranks | Needs no knowledge, but a socket for each peer. It is what the other libraries do: see `tiny` below |
| Exchange the counts over the network first | A second hop in every call. Not tried |
| Steps whose sizes are read from memory | The checker could no longer prove them on symbols. Not tried |
| Every rank reads all counts of its node | 64 x 65,536 words for each rank at 512x64. Not tried |
| **The node's ranks add up their counts together** | Linear for each rank, and no message. The adding is two ordinary all-to-alls of the node, and the plan that follows is pure again |

A repeated call skips the adding. Each rank says in one word which of the kept plans were made for exactly its present
counts, and one that all name is run. So that is one more meeting, with no hash to trust.

Counts are checked by a digest for each pair of nodes, in the run's first message. Sending the counts themselves would be
16 MB from each node at 512x64, however little data there was. The price is that the error names nodes, not the pair.

## Measured

On the testbed (emulated, 50 us, 2.5 Gbit/s), in microseconds a call, one run each. Other work on the machine was held
back meanwhile, though not perfectly. `bench/alltoallv.c` on nodes of 7, 1, 5, 3 and 8 ranks, with 1 MiB a rank on average:

| | Shoal | MPICH | Open MPI | Intel MPI |
|---|--:|--:|--:|--:|
| even | 18,510 | 18,713 | **18,334** | 18,550 |
| a tenth of the ranks send nine tenths | **20,680** | 23,318 | 25,164 | 24,708 |
| receive it | **20,549** | 20,987 | 25,801 | 21,094 |
| send it, from one node | **52,940** | 53,046 | 53,707 | 54,341 |
| half of each | 18,706 | **18,632** | 23,819 | 20,800 |
| two neighbours | **1,366** | 1,471 | 1,482 | 1,636 |
| tiny | **85** | 874 | 770 | 1,005 |
| tiny, with new counts each time | **99** | 738 | 693 | 943 |
| gatherv | **7,863** | 7,894 | 10,700 | 7,988 |
| scatterv | 7,857 | **7,842** | 7,855 | 7,892 |
| tiny gatherv | 85 | 28 | **14** | 204 |
| tiny scatterv | 83 | 30 | 44 | **23** |

The large cases are within 4% of what the busiest link allows, so where a peer gets there too, it is a tie: in two more
runs MPICH was ahead by under 0.4% once each in the third and fourth rows, and behind in all the rest. Tiny rooted calls
cost one hop, since nobody may leave before all have entered. The peers' leaves run ahead, so theirs overlap.

`bench/pencils.c` on 6x4, 192 cubed:

| | Shoal | MPICH | Open MPI | Intel MPI |
|---|--:|--:|--:|--:|
| rows, inside a node | 1,846 | 3,685 | 2,052 | 2,788 |
| columns, a rank on each node | 51,750 | 54,923 | 63,987 | 53,701 |

The columns held in seven more runs (51,200 to 55,900; Intel MPI 53,097 in one). The rows did not: 2,300 to 4,900 in the
same runs, against Open MPI's 2,259 and Intel MPI's 5,206, and once 7,300 on 1x24. The cause was not found. One fault was:
two senders began with the same reader. It is mended, but the gain is lost in that spread.

With the transpose of `tidal` as an alltoallv on 8x3, it took 435 to 466 ms alone (all-to-all: 447 to 449). Steps during it
took 481 to 619 us on average (436 to 474), with a p99 of 1.4 to 6.8 ms (1.1 to 1.3). Why they are slower is not known.

Planning for new counts at 512x64 takes a rank 1 ms to add up, and 0.7 ms more without data or 17 ms with 1,536 bytes a
pair, which is 130,000 slabs on this link (`examples/planning.rs`, busy machine).

## One copy inside a node

At first all blocks went through rings. A rank with most of its node's data then packs for everybody, and took twice as
long as under the peers, which let the readers copy. On 1x24:

| | Rings only | Lend blocks of 32 KiB | And only if they are alike | Best peer |
|---|--:|--:|--:|--:|
| heavy senders | 1,493 | 847 | 624 | 756 |
| heavy receivers | 1,224 | 1,719 | 1,107 | 1,288 |
| scatterv | 472 | 285 | 280 | 127 |

Lending to a few heavy readers was a wrong guess: they are the limit, and a fetch is slower than a copy. The sender decides
alone, and says so while the counts are added up. The third column is from the optimised build, the first two without LTO.

## Open

- Tiny calls on one node take two meetings and several allocations: 3.2 us for a gatherv on 1x4, where Open MPI takes 0.7.
- An alltoallv sends a message to every node, even if it has nothing for it. At 512 nodes that is 511, which was not timed.
- Every call takes the bulk lane, so a small one waits behind a large nonblocking call of the same group.
- An alltoallv in place first copies its whole buffer, as an all-to-all does.

## A route for each pair of nodes

On fast links, blocks from 32 KiB on had come to take the [direct route](transposes.md). An alltoallv with four neighbours then had 0.3 to 0.5 of the best peer's speed, and one with a hot rank 0.5 to 0.6.
A trace showed the staged neighbours taking dozens of page faults in shared memory, since new counts move every block. The hot rank spent about 40 writes on grants and acknowledgements.

Both nodes know the same sums over the blocks between them, so they now [choose one route for all](../crates/plan/src/vector/route.rs). A run that fits a head needs no grants.
If one rank gets most of a full run, that is staged, and the rank's neighbours carry it. Emulated on 6x4 with a kernel bridge and Zen 3, in us, medians of three:

| Series | | Hot rank | Few neighbours |
|---|---|--:|--:|
| 1 | Before | 5,473 | 346 |
| | All staged | 5,689 | 574 |
| | Direct from 2 KiB, and no grants up to 42 KiB | 4,426 | 279 |
| | And no grants at all, larger pieces, and fewer acknowledgements | 4,168 | 290 |
| | Open MPI | 3,543 | 186 |
| 2 | **A route for each pair of nodes** | 3,996 | 260 |
| | The same, but the hot rank reads its own sockets | 4,390 | 289 |
| | MPICH | 2,798 | 196 |

On an uneven, cyclic layout, sparing the hot rank lost: 4,116 against 3,581 in two runs, though two like variants took 3,727 and 4,003. On 4x4 with Zen 5 it gained a seventh or more.
We had expected it to halve the time. But the copy from another core's cache is most of that rank's work either way.
[Sending an empty run's stamp as a datagram](bare-stamps.patch) took few neighbours from 335 to 300 on the cyclic layout, and changed nothing on 6x4 (two runs each). It is left out.

**Both rows still lose**, at 0.4 to 0.7 of the best peer. In a last series few neighbours had not gained at all: 291 against 311 before on 6x4, and 336 against 305 on the cyclic layout.
With few neighbours each rank writes as much data as under the peers. It also adds up counts with its node, which took about 45 us in a trace,
takes part in a barrier, and so waits for the slowest rank of all.

## Few neighbours again
A trace on 4x4 with Zen 5 shows where a call of about 170 us goes, where the peers take 94 to 111. Adding up the counts and planning take 20 to 45. The three blocks take 15 to 30 each to write.
Three ranks of four also write a stamp, for 10 to 20 more. Then each rank waits for the last stamp, and so for the slowest node.

Emulated on Zen 3, in us, as medians of four runs of 300 calls in turn. Each row includes those above it.

| | 6x4 | Cyclic |
|---|--:|--:|
| As it is | 249 | 311 |
| [All of a rank's short sends before its first read](sends-first.patch) | 245 | 297 |
| [A bare stamp as a datagram](bare-stamps.patch) | 255 | 280 |
| Open MPI | 144 | |

Neither is kept: like runs differ by more than they gain, and the second makes the executor guess from earlier steps what a send is.

We designed, and did not build, a first stage in which sparse ranks send at once and a sum of their digests says whether all were sparse. It would save the counts' 20 to 45 us, but not the stamps or the wait.
Those are the price of the promise that no rank finishes before all have entered. By the trace, that would leave 0.6 to 0.7 of the best peer's speed.

With hot ranks, the trace shows the second hottest finishing last. It sends ten grants, and carries its node's slabs for the hottest besides its own data. Sparing it would need both nodes to know who is busy on the sending side. That was not tried.

## A sparse call that plans nothing
Before building it we timed its bound: [plain messages after a sum](../bench/testbed/programs/sparse.c), which keep both promises. Four neighbours, new counts in each call.
Release builds on a machine of their own, in us, three runs in turn. 6x4 is emulated on a kernel bridge.

| Blocks up to | 1x16, 1 KiB | 1x16, 32 KiB | 6x4, 1 KiB | 6x4, 32 KiB |
|---|--:|--:|--:|--:|
| `MPI_Alltoallv` before | 23.1, 25.0, 21.5 | 83, 82, 74 | 121, 117, 109 | 242, 238, 233 |
| [Packed](../crates/plan/src/vector/packed.rs), on one node | 13.2, 14.4, 12.1 | 66, 70, 61 | 125, 98, 110 | 263, 229, 238 |
| Shoal's messages after a sum | 5.8, 6.1, 5.5 | 59, 69, 61 | 95, 89, 96 | 188, 201, 184 |
| Shoal's messages alone | 3.8, 4.2, 3.4 | 37, 39, 33 | 61, 56, 57 | 151, 156, 138 |
| The best peer's `MPI_Alltoallv` | 5.3, 4.5, 5.0 | 42, 40, 41 | 67, 78, 61 | 126, 122, 124 |

**On one node it was built.** The first meeting already has every rank, so three more words in it cost nothing, and a call that is not packed goes on as before. It serves gatherv and scatterv too.

What is left there is instructions: callgrind counted about 45,000 in a draft, of which 17,500 made a region for each rank's block. Blocks that lie end to end are now one region, which took a draft from 17.0 to 15.0 us.
Reading the node's counters side by side on the bulk lane took it from 17.4 to 17.0, which is within the noise. With both, in four runs in turn of which the last two had a busy host,
a release takes 12.2, 10.2, 16.8 and 14.0 us against 13.8, 15.4, 14.9 and 17.8. That is 0.4 of Open MPI's speed. A gatherv of 80 bytes on two ranks takes 1.9, 2.1, 1.6 and 3.2 us against 2.2, 2.4, 3.7 and 3.7.

**Between nodes it was not.** Its bound is 0.66 of the best peer's speed, where the call has 0.52 and the target is 0.9. Of the 114 us that the call loses at 32 KiB, 50 are counts and stamps, 37 are the promise that all have
entered, and 27 are the messages' checksums and kept copies. And no rank knows beforehand that all are sparse. So every dense call would pay for the sum, or the library would guess from earlier calls. On 4x4 with blocks of 1 KiB the sum lost,
at 102 against 86, since heads merge the short blocks.

## After floods were merged
Release builds on a quiet machine of 32 cores, emulated on a kernel bridge. These are speeds over the best of three peers, by medians of three runs in turn. Only [the flood of 64 bytes](merged-sends.md) was worked on.

| | Rows | Columns | Hot ranks | Few neighbours | Flood, 64 B | 16 KiB | Mean; the bar is 1.2 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 6x4, before | 1.21 | 1.07 | 0.58 | 0.50 | 0.39 | 0.92 | 0.72 |
| After | 1.00 | 1.06 | 0.54 | 0.55 | 1.40 | 1.19 | 0.90 |
| Cyclic, before | 0.87 | 0.88 | 0.66 | 0.50 | 0.38 | 1.18 | 0.70 |
| After | 0.83 | 0.88 | 0.62 | 0.47 | 1.27 | 1.02 | 0.81 |

The ranges of the other rows overlap: rows on 6x4 took 22.1, 18.9 and 17.8 ms before, and 22.8, 31.9 and 19.0 after.

- **Hot ranks** are level with Intel MPI on 4x4, at 1,790 and 1,949 us for 1,822. There the hot rank and its neighbours wait for about half of the call. Why 6x4 loses is not known.
- **Few neighbours.** Sending all entries with the poll would save two of three meetings, but only on small nodes, and the bound above is 0.66. It was not built.
- Splicing large blocks, with a receipt for each, was dropped once [splicing had lost for messages](receipts.md).
- **A short gatherv** takes 7,100 instructions where a gather takes 1,600, with no item over a tenth. A barrier of one rank takes 1,030, and a put and flush 430. None was changed.

## The Intel MPI Benchmarks
A run of `imb` had been [cut off](final-figures.md) with no result. Shoal neither hangs nor crawls in it: on 16 ranks and 16 cores its twelve jobs take 12 s together.
One round at 73dd8bbe, with the libraries a half hour apart on a busy machine, had a geometric mean of 1.26 over 262 rows. The least were a nonblocking all-to-all of 32 KiB inside a node, at 0.27, and `Exchange_put` between nodes, at 0.25.

That puts to two targets and then flushes each, which takes two round trips in turn. A batch that makes way for another target's could ask for its reply at once.
But that receive would then watch a target that the program has not waited for, so a pause could fail the window sooner. It was not built.
