# 32,767 senders to one rank

**Problem.** A rank may hold 4 MiB. A sender of one short message cost its receiver [about 130 bytes](footprint.md), and
3,300 connections about 1 MiB more. With several messages each, the receiver would also have queued credit and asks for
every sender at once. And every sender dialled at once, and again each second until the listener's 4,096 places had room:
by arithmetic 26,000 packets a second, on a machine that must still answer probes.

## Memory

| Option | Why not, or why |
|---|---|
| Senders start with no credit, and wildcards ask a few at a time | Every first message in a large job pays a round trip, an ask needs a negative answer, and the counts for each sender remain |
| Keep the receiver's tables in the node's shared memory | It only moves the bytes to the other budget |
| **Keep the protocol, and make each record small** | Chosen. Only this one was built |

- **Counts** (channels, inboxes, serials) of all but the latest 1,792 peers are packed, as varints, and a record like its
  neighbour's takes a bit. Without that bit a finished flood left 740 KiB, and with it 270.
- **A sender's first early message** takes a pigeonhole of 20 bytes rather than 55 in a tree.
- **The least allowance** is one envelope, which encloses 8 bytes. Anything longer stays with its sender.
- **Holders and asks** are bitmaps, and credit and asks are queued for at most 256 senders at a time.
- **The reserve** goes to only two senders while the receiver of a group of over 8,192 is behind.
- **Connections** stop at about 1,240 in a job of over 4,096 processes and up to 512 nodes.
- **Idle buffers and the allocator's free pages** are given back as a flood comes and goes.

**Simulated:** `crates/engine/tests/flood` runs 32,768 engines and counts the receiver's allocations. Its frames leave only
when it waits, as if dialling were very slow. The figures leave out connections and the allocator's free space.

| Each of 32,767 sends | Most held so far, KiB | Left afterwards |
|---|---|---|
| 1 x 8 B | 1,340 | 257 |
| then 1 x 64 B, 3 x 8 B, 3 x 256 B and 1 x 5,000 B | 1,367 | 271 to 289 |
| 3 x 8 B, the last wanted first | 1,354 | 297 |

**Measured** with the fleet trial on one quiet machine, one run each, without link-time optimisation: all of rank 0's anonymous
memory, in KiB. On 128x64 [another program](footprint.md) had grown by 4,788 before.

| Layout | Before `flood=1,8` | After it | After a node's death and a shrink |
|---|---|---|---|
| 128x64 | 868 | 1,792 | 2,544, having been interrupted in a second flood |
| 512x8 | 1,652 | 2,068 | 2,216 |

So at 512x64 we **expect** 3 to 3.5 MiB in the flood. The coordinator of a shrink takes 1.25 MiB while it runs, and the margin then
is smaller. Neither has been measured.

## Dials

Backing off would thin the storm, but a pause of over 6.5 s at its tail is taken for a dead link. Instead a node's ranks pass a
*turnstile* in shared memory, which lets through two dials to one peer at 512 nodes, and so about 1,024 in the job. A dial also
waits 2 s for the peer's kernel, not 1 s, since none succeeds while a round trip takes longer than that. Neither has run on a
slow network.

## The shrink's arithmetic

**Measured** for one rank of 511x64, on a busy machine: 2.6 ms to build the group, and 0.4 to 5.7 ms to choose each of the
trial's calls. With 32 ranks to a core that is about half a second, so it was left alone.

## What failed, and what is left

- The lower cap on connections was first applied to all jobs. With 1,919 senders of 60 messages, receiving took 2.5 and 2.8 s
  instead of 1.3 and 1.2, since they no longer all fitted.
- In groups of up to 8,192 the credit itself can pass the budget. On 30x64, four messages of 256 bytes from each took rank 0
  to 5.9 MiB, and 60 of 96 bytes to 7.4.
- Neighbours that were lent the reserve while a receiver kept up can still fill it later: 4 MiB.
- In the largest groups a blocking receiver pays a dial and a round trip for each message of over 8 bytes in a flood.

## Six times the senders

At 41 bytes a sender, 196,608 would take 8 MiB. **Simulated** by the same test, as the most that the receiver has held, in KiB:

| Change, each on top of the last | 32,768 ranks, 1 x 8 B | All five floods | 196,608 ranks, 1 x 8 B | All five |
|---|--:|--:|--:|--:|
| Neighbours with like announcements share an entry, and above 40,000 ranks even 8 bytes are only announced | 1,534 | 1,847 | 2,541 | |
| A packed page keeps two alternating values once each | 1,377 | 1,578 | 1,311 | 1,965 |

The second matters because a flood arrives in no order, so halfway through every page is a mix of two counts. We first blamed senders' second messages, which stayed in the tree.
Moving those into the emptied hole changed no figure among 32,768, and was kept for the larger job, where it was not measured alone. Senders whose tags or lengths all differ still take about 30 bytes each.

**The other direction** had been overlooked: a rank kept an outbox of over 200 bytes for each rank that it had ever sent to. Idle ones are now packed too, and a rank that has sent to 32,704 holds 646 KiB.

**On real machines rank 0 peaked at 10 MiB,** which this test could not see. By the code, it kept an envelope of 204 bytes for each acknowledgement, since the gateway's confirmations queue behind the flood.
Beyond 4 MiB it dropped them, and those senders connected. Acknowledgements now go to the gateway in lists of 8 bytes each. That run was not repeated.
