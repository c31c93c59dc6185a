# Calls whose size varies

**The problem.** A call with a new count asked every algorithm for its variants, each with a formatted name, and sorted them. That
took about 2 us on two ranks, so a small broadcast took four times as long as a repeated one.

## Options
| | |
|---|---|
| Keep more plans | Only moves the edge, and a plan is kept for each lane of each communicator |
| Make asking cheaper: lazy names, no sort | The costs themselves allocate, and take [milliseconds](flood.md#the-shrinks-arithmetic) in the largest jobs |
| Keep using the last winner while it fits | The choice would depend on history, and ranks that differ in `in_place` have different histories |
| Plan once for a class, and patch the lengths | The checker would not have proved the patched plan |
| **Choose once for a size class, and plan for each call** | Chosen. Only this one was built |

There are eight [classes](../crates/plan/src/select.rs) to each doubling, and the choice is made for the largest call of the class. That is a pure
function of the call, so remembering it changes nothing. Relays and Bruck's algorithm take all sizes from the call, so the winner
plans it at once. Of any other winner, only that algorithm is asked again. A call with counts is classed by its largest block,
unless its blocks are very unequal. Kept plans are replaced one at a time, and no longer all dropped together.

The price: the size at which one algorithm takes over from another moves down by as much as an eighth.

## Measured
[bench/counts.c](../bench/counts.c) on 1x2, us a call: 1,000 bytes every time, or 1 to 2,000 in a scattered order. The machine was busy with
other work, so these are the best of five runs in turn with the old build, on pinned ranks.

| | Repeated | Varying, before | Varying, now |
|---|--:|--:|--:|
| broadcast | 0.54 | 2.24 | 0.86 |
| allreduce | 0.90 | 2.76 | 1.25 |
| allgather | 0.90 | 2.57 | 1.26 |
| allgatherv | 1.20 | 2.95 | 1.70 |
| all-to-all | 0.76 | 2.17 | **1.69** |

In a later series, repeated calls were faster and planning slower, for both builds: the broadcast took 0.39, 3.34 and 0.97, and the
all-to-all 0.51, 3.06 and 2.24. Large jobs were not timed.

## The all-to-all on one node
It was a stream, whose shape depends on the exact size. A small one is now Bruck's algorithm with no rounds: each rank writes its row, and reads
its column. That takes all sizes from the call. On 1x2, in two alternating runs, varying counts went from 1.66 us to 1.08, and a repeated count from
0.76 to 0.81.

## What is left
Writing the steps still costs 0.3 to 0.8 us.
