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

## The direct route

Where the cores set the pace, packing made a large alltoallv slower than the peers'. Both ends must choose a route alike, from what both know.

| Who chooses | Verdict |
|---|---|
| Each pair of ranks, by its block's size | A heavy rank would do all its node's socket work, which a stream shares out. Not built |
| Each pair of nodes, sending the parts of each slab directly | Slabs cut across blocks, and several senders would want one receiver. Not built |
| **Each pair of nodes, by the run's size and its largest block** | The tally yields both. The run then goes as an all-to-all's would, by [the same code](../crates/plan/src/pairs.rs) |

A run goes directly if its mean block is at least half its largest, and the cost model would send an all-to-all of that mean directly. A node that
receives by both routes divides its window as its bytes divide. If the two ends' counts differ, so may their routes, and the head still fails the call.

On the testbed's `--direct`, in ms a call, medians of two to four runs on a machine whose speed drifted by a quarter. The best peer is the best of
Open MPI, Intel MPI and MPICH on UCX, the first two in one run each.

| | Before | Now | Best peer |
|---|--:|--:|--:|
| `alltoallv.c large`, 12 MiB a rank, 2x16 | 21.9 | 12.3 | 16.7 |
| 4x8 | 22.8 | 15.5 | 17.5 |
| 8x4 | 27.5 | 14.6 | 17.9 |
| `pencils.c`, 256 cubed, columns with 4 ranks on each node of 2x16 | 10.2 | 10.8 | 14.1 |
| 2 on each of 4x8 | 17.2 | 10.2 | 17.7 |
| 1 on each of 4x8 | 15.9 | 11.2 | 16.0 |
| 1 on each of 8x4 | 17.6 | 11.7 | 18.1 |

Skewed, sparse and tiny counts keep their route. In 12 alternating runs on 4x8 they took from 8% less to 10% more than before. On the wire
the columns of 6x4 took 52.0 ms, against 55.7 before and Intel MPI's 53.0 (one run each).

Forced, the direct route lost with blocks of 8 and 16 KiB, by up to 1.8 times, was about level at 32 KiB, and took 3.0 ms against 4.6 at 64 KiB on 8x4.
The cost model chose it for 8 KiB on 16x1, where it lost, since a direct run's head is one more message. Blocks that take under a quarter of a
message to copy are now always packed.

## Open

- On `--direct`, blocks of 32 KiB have 0.6 to 1.1 of the best peer's speed by either route, and up to 64 KiB the model at times packs where it should not.
  Two neighbours of 64 KiB have about 0.45: the peers' ranks wait for those two only, and ours for everybody.
- Under BBR, one direct call in about 15 on 8x4 took 10 to 35 ms longer, as an all-to-all's did. None of 60 did under CUBIC.

- Tiny calls on one node take two meetings and several allocations: 3.2 us for a gatherv on 1x4, where Open MPI takes 0.7.
- An alltoallv sends a message to every node, even if it has nothing for it. At 512 nodes that is 511, which was not timed.
- Every call takes the bulk lane, so a small one waits behind a large nonblocking call of the same group.
- An alltoallv in place first copies its whole buffer, as an all-to-all does.
