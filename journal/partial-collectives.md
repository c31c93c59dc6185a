# Gathers, scatters, reduce-scatters, scans and users' operations

## The problem
Seven more collectives, under the same promises, without seven more engines. The hard parts were a scan whose every
prefix is the reference tree, blocks of any sizes in fixed staging memory, and arithmetic that is not ours.

## Decisions
**Small calls ride the relay.** A gather is an allgather whose messages away from the root are empty, a scatter a
broadcast, and a reduce-scatter an allreduce. A scan needed no new messages either: the values that an allreduce's
exchange leaves in a node's shared space are whole subtrees, and those to the left of a rank are just its prefix.

**Blocks are cut by node, not by rank** ([portions](../crates/plan/src/portions.rs)). Taking the same fraction of each
block would make rounding grow with ranks times elements, and cut tiny blocks into many messages. Parts of one fixed
size also make a reduce-scatter safe in place without a copy, whatever the counts.

**One collation serves three algorithms.** The first half of the large allreduce became a building block, for the
reduce-scatter (`owners`) and for the scan on one node or a scattered placement (`transposed`). Consecutive ranks scan
along the `chain`. A relay repeated over chunks was considered and not built: on a cyclic placement it would carry a
row for every rank over each link.

**Huge elements take a tree of ranks** (`binomial`), in private memory. It is slow, and always applies.

**A user's function runs as an upcall,** on a calling thread, without the lock, on copies. Under the lock, a function
that computes for 20 s would silence its rank. On the caller's buffers, a failure could return them while it ran. The
price: a copy of each operand, and such a reduction advances only while some thread is inside MPI.

**Counts are compared by a 64-bit hash,** since the signature has no room for a list. Users' operations are compared by
the size of an element.

## Measured
`bench/partial.c` on 6 emulated nodes of 4 (network namespaces, 2.5 Gbit/s), otherwise quiet, Shoal built without LTO.
Microseconds for the call and a barrier, from one run each, of as few as two calls at the largest size. Each cell is
Shoal, then the best of MPICH, Open MPI and Intel MPI.

| Block | 8 B | 2 KiB | 32 KiB | 1 MiB |
|---|---|---|---|---|
| gather | 164 / 227 | 275 / 291 | 2,457 / 2,266 | 67,638 / 69,060 |
| scatter | 163 / 226 | 200 / 216 | 2,119 / 2,116 | 67,775 / 68,506 |
| allgatherv | 168 / 416 | 307 / 831 | 2,917 / 6,280 | 84,979 / 84,101 |
| reduce-scatter | 163 / 329 | 310 / 691 | 2,529 / 8,931 | 69,100 / 289,670 |
| scan | 164 / 325 | 189 / 363 | 731 / 1,225 | 8,599 / 28,045 |

The root's link bounds the large gathers and scatters at 67 ms. On a cyclic placement the fixed order costs the 1 MiB
reduce-scatter 277 ms and the scan 25 ms; the peers were not run there.

A first run without 2,000 barriers to warm up gave Shoal 2,712 us for its first figure and 310 to 350 for the other
8-byte ones. Open MPI's first figures were as far off. The cause was not looked for.

## Weak
- An allgatherv sends each node's blocks straight to every other. If one node holds nearly all, its link carries them
  once for each node, where a pipelined ring would carry them once.
- A small scatter sends all blocks to every node, and a larger one a message from the root's node to each. Hundreds of
  nodes want a tree in between.
- The simulator's fault schedules do not draw these plans, and some are [proved at full size](checker.md) only for little data.
