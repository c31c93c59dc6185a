# What a rank holds and does in a large job

The bars are 4 MiB of private memory a rank and 256 MiB shared a node, at 512x64. Every figure here is **measured** on
one machine of 32 cores, with emulated nodes over loopback, in a build without link-time optimisation. Other work ran
beside most of them. None is of 32,768 real processes.

## Tables

Counted from the types, a rank of 32,768 held 256 KiB of listings, 128 KiB of nodes and 384 KiB for each distinct group,
and at start-up every guest decoded a record of every process.

- Ports and process numbers are irregular, so the listings cannot shrink. The host writes them once, and the node maps
  them (`startup/census.rs`). A guest decodes only the nodes' names and addresses.
- Groups come and go without a meeting, so sharing their tables would need a protocol. They are a `Series` instead:
  arithmetic runs, of which block and cyclic placements need at most one a node. Up to 256 entries, and where runs would
  not halve the size, it is a plain table, so small jobs look up as before.

Still an entry a rank: the tables of a random placement, an `MPI_Group`, and the moment in which a group is built.

## Planning

Choosing an ordered reduction at 512x64 took up to 0.5 s, because every candidate's cost sorted the ranks of every range
of nodes. Values are now cut from runs of consecutive ranks: one run in a block placement, and otherwise found through a
bitmap. The flat algorithm's cost looks at about 32 nodes instead of all.

`cargo run --release -p shoal-plan --example planning`, the worst of 14 calls, for rank 0:

| Layout | Placement | Choose, ms | Plan, ms | Steps and scratch, KiB |
|---|---|---|---|---|
| 512x64 | block | 3.5 | 0.4 | 261 |
| 512x64 | cyclic | 12.9 | 2.4 | 186 |
| 512x64 | random | 23.5 | 6.9 | 2,387 |
| 1000x4 | block | 4.3 | 0.3 | 599 |
| 1000x4 | cyclic | 2.4 | 0.3 | 575 |
| 1000x4 | random | 3.8 | 0.4 | 811 |

At random, hardly any two ranks of a node are siblings, so an ordered sum has a step for every other rank. At 512x64 two
such plans would pass the bar.

## Start-up and memory against node count

`tests/programs/scale.c` makes 20 checked sums, checked transposes with steps beside them, and one early message from every
rank to the last, and then pauses a node and shrinks. Private memory is the growth of `RssAnon` in the worst rank, sampled
between calls. Shared memory is the pages of the node's file that exist. Both are in KiB.

| Layout | Transpose | Start, s | Private: steps | transposes | shrink | Flooded rank | Shared | Error after pause, s |
|---|---|---|---|---|---|---|---|---|
| 2x64 | 48 MiB | 0.14 | 492 | 648 | | | 44,136 | |
| 4x64 | 48 MiB | 0.23 | 632 | 804 | | | 19,576 | |
| 5x8, random | 60 KiB | 0.10 | 576 | 576 | 632 | 276 | 11,828 | 6.6 |
| 16x64, **emulated** 700 us and 1 Gbit/s | 1.5 MiB | 0.60 | 1,204 | 1,772 | 2,080 | 1,528 | 61,416 | 6.7 |
| 30x64 | 512 KiB | 0.44 | 700 | 713 | | 2,512 | 21,240 | |
| 128x64 | 128 KiB | 2.8 | 668 | 808 | | 9,944 | 33,564 | |
| 513 uneven, random (3,591 ranks) | 128 KiB | 1.9 | 1,404 | 2,292 | | 5,300 | 19,956 | |
| 1000x4 | 128 KiB | 2.6 | 820 | 1,538 | 2,120 | 5,788 | 6,864 | 6.8 |

The main job ran for 30 steps on the last three, with its own checks passed and no false alarm. The trials of 128x64 and
513 nodes were cut off from outside after 75 s, before their pause had run its course.

**The flooded rank was over the bar** (see below). It grew by about 1.2 KiB for each sender: a connection, a channel, an inbox and the
message. Connections are capped, but 32,767 senders must be expected to take tens of MiB. 256x64 was not run.

## What broke

A job that followed 1000x4 could not start: `Address already in use`. A transpose among 1,000 nodes of one machine leaves
250,000 connections in `TIME_WAIT`, on every ephemeral port, and the kernel offers none of those to a listener. All sockets
now allow reuse, and a listener that is offered no port searches for one. Both jobs that had failed then started.

## The flooded receiver

The 1.2 KiB were counted from the types: wide records in hash tables that are half empty, three allocations for a small
message, and tables of sockets that doubled as they churned. The receiver also dialled every sender again, to return
credit that none needed.

- Channels, inboxes and serials are 20, 32 and 8 bytes, in pages of 16 neighbours. What few senders have is kept apart.
- An offer, or a whole message of up to 64 bytes, is a 32-byte entry, and the latter also a cell.
- A flooded receiver returns a small allowance only to a sender that says that it holds.
- A pulled message of up to 4 KiB takes the small lane. Connections stop at about 3,300, and their records are boxed.

The three `all_holds` trials then passed whole, once each, on a quiet machine. The first was before the cells of 64 bytes.

| Layout | Start, s | Private: steps | transposes | shrink | Flooded rank (before) | Shared | Error after pause, s | Shrink, s |
|---|---|---|---|---|---|---|---|---|
| 128x64 | 2.9 | 616 | 732 | 2,164 | 4,788 (9,944) | 33,616 | 7.8 | 3.6 |
| 1000x4 | 3.2 | 828 | 1,466 | 2,092 | 2,388 (5,788) | 6,864 | 7.4 | 7.1 |
| 513 uneven, random | 1.8 | 1,396 | 1,944 | 3,272 | 1,760 (5,300) | 20,060 | 6.9 | 6.5 |

The fleet trial's flood on 16x64, **emulated** at 700 us, with 512 files and a build whose first allowance was forced to
the least, 512 bytes, as at 32,768 ranks. The machine was busy. Rank 0 holds about 860 KiB before it.

| Each sends | Receiving, s | Rank 0, KiB |
|---|---|---|
| 1 x 8 B | 0.03 | 1,016 |
| 1 x 256 B | 1.5 | 1,104 |
| 4 x 256 B | 7.5 | 1,260 |

With the least allowance only 64 bytes travel whole, and a longer message costs a blocking receiver a round trip.

Counted from the types, a sender of one short message still cost about 130 bytes, so 32,767 would have taken a receiver to
6 MiB or so. [flood.md](flood.md) has what was done about that.

**192x64 raised a false alarm,** in both of two runs of the flood, with 384 ranks to a core and a first barrier of 11 s.
In the second, a rank accused the first rank of its own node, not the receiver. A smaller job showed
[a cause, which is mended, but not the only one](absences.md#the-false-alarm-at-192x64).

## A test that was wrong

The small trial once failed with a start of 41 s. It took the time of launch before the job had waited for its turn among the
other tests. The harness now takes that time just before it starts the launcher. The bound of 30 s is unchanged.
