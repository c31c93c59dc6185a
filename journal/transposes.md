# Transposes: three routes, and staging that belongs to the node

## The problem

Where the cores set the pace, transposes had 0.4 to 0.9 of a tuned peer's speed, and pencil transposes 0.2 to 0.5. The staged route made up to five copies of a
byte besides the kernel's two: pack, keep for repair, set aside if the slab overtook another, move to its slot, and unpack. An alltoallv had no other route.
And each communicator kept its own rings, so 64 columns held 1,153 MiB on a node.

All times are emulated with `testbed --tuned --direct`, on 32 AMD cores that ran nothing else. They are single runs unless stated, and those vary by a fifth.

## The roofline

TCP takes about 0.32 processor seconds to send a GB and 0.22 to receive it, and a copy 0.05, while memory keeps up. With 32 cores it does not: Open MPI's transpose of
48 MiB a rank on 8x4 takes 90 ms, which is 1.8 processor seconds for each GB. So passes over cold memory count, and passes over warm data hardly do.

| Route | Copies besides the kernel's | Checksums | Processor seconds a GB on 8x4, waiting included |
|---|--:|--:|--:|
| Open MPI | 0 | 0 | 1.8 |
| Direct | 1, from a warm buffer | 2 | 1.8 to 1.9 |
| Staged, each rank sending its own run | 1, from another core's cache | 2 | 2.6 |
| Staged and packed | 2 | 2 | not measured |

## The staged route

A slab now holds whole runs of a few senders. Where it has one sender, that rank carries it straight from its input.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a slab that overtakes reach its slot? | The granting strand posts the receive, and another strand awaits it | A strand for each open receive: only seven were free. One strand that posts ahead: it waits for a free slot while an arrival goes unannounced |
| When is a sent slot free? | After half a turn of the ring. A slab that is still unacknowledged is then copied | Waiting for the acknowledgement: a rank would have one slab in flight, and wait for a peer that has left the call |
| Who cuts a message into frames? | The sender's engine, by whether small calls may be waiting | The plan: it cannot know that |

| ms | Before | Packed | Senders carry their own | Open MPI |
|---|--:|--:|--:|--:|
| 4x64, 1,536 B a pair | 20.1 | 19.1 | 13.1, 14.9 | 44.2, with Bruck's algorithm |

**A wrong guess:** all senders first went through their runs in the same order. With large blocks one rank then unpacks while the others idle, as it
[once did](fast-links.md). Each now starts at another receiver.

**Not built:** checksums fused with packing and unpacking. Each end sums a slab while it is in that core's cache, and a bare prototype was no quicker without
any checksums (41.8 ms against 37.7 on a busy 4x4). Nor are acknowledgement and credit one message: among many nodes they go to different peers.

**Not measured by themselves:** holding slots, and [one fence](idle-buffers.md) for each run of uncached copies.

## The direct route

Credit was the node's, so a rank waited for its neighbours' arrivals, and every 128 KiB cost a grant. It is now each rank's own, for pieces of up to 976 KiB. The two ends of a block
then need to agree only on its size, so an alltoallv uses the same code for its blocks of 32 KiB or more.

| 48 MiB a rank, ms; each row changes only the second | 2x16 | 8x4 |
|---|--:|--:|
| Open MPI | 80.9 | 93.2 |
| Received in place, in frames of 244 KiB | 89.2 | 93.0 |
| Frames of 488 KiB | 78.8 | 92.6 |
| Two pieces on their way to a rank | 73.9 | 94.5 |
| Single copies go by a warm buffer, and are stored round the cache | 70.7 | 95.3 |
| Sockets are read so | 67.6 | 90.6 |
| **Both** | 68.1 | 89.5 |

So receiving in place was a wrong guess for outputs of 8 MiB and more. On 1x24 the warm buffer gave 26.0 ms, where Open MPI took 34.0.

**Sending by `vmsplice` was [the next step](zero-copy.md).** A first trial was inconclusive: 70.6 and 53.2 ms on 2x16 against 65.7 and 64.1, and 116 and 72 on 8x4 against 97
and 89. Giving it up for that was a wrong guess. In the second trial, [below](#against-the-peers), it saved 15 to 24% in each of six runs. The trial wrote each frame's prefix to a pipe,
added the input's pages by `vmsplice`, and spliced the pipe to the socket. To be safe, a call must then wait for its acknowledgements, since the kernel still reads those pages, and
must hold back the SIGPIPE that `splice` raises.

## Alltoallv

| `uneven` on 6x4, ms | Pencil rows | Pencil columns | Hot ranks | Few neighbours |
|---|--:|--:|--:|--:|
| All staged | 39.3 | 33.2 | 4.9 | 0.36 |
| **Direct from 32 KiB** | 24.5 | 27.4 | 4.5 | 0.34 |
| All direct | 27.2 | 28.8 | 4.0 | 0.26 |
| Open MPI | 26.0 | 27.1 | 3.3 | 0.15 |

With 8 KiB for every pair on 8x4, the direct route takes 0.94 ms and the staged one 0.69, so small blocks stay staged.

Every pair of nodes used to trade a head, which checks their counts. Among many nodes, empty runs now have none, and the barrier carries a
[balance](../crates/plan/src/vector/balance.rs). A sum of all digests would have been as safe, but could not name the nodes at fault.
A call with no data at all takes 30 us on a busy 4x4, and 0.3 under Open MPI, whose ranks wait for their neighbours only.

## Dense nodes

On 4x64, 8 ranks share each core, and under Hydra [a yield hands it to nobody](crowded-cores.md).

| A rank that finds no work; ms | Staged, 1,536 B a pair | Staged, 48 KiB | Direct, 48 KiB |
|---|--:|--:|--:|
| Yields | 13.9 | 612 | 503 |
| Sleeps until it is woken | 28.8 | 1,073 | 388 |
| Naps for 100 us | 14.4 | 334 | 357 |
| **Naps for 500 us** | 13.1 | 308 | 317 |

Intel MPI took 302. Without grants the direct route went from 322 to 258, so on shared cores one barrier now stands for them. [Naps of 2 ms](long-naps.patch) then took it from 278 to 243, and from 419 to 348 beside steps. They are not built, since they
would have to depend on the size of the call.

## Staging memory

| Option | Verdict |
|---|---|
| Anybody gives back the pages of idle communicators | A rank that is paused while it does so would later erase live data, or block a communicator that it is not in |
| The last rank of each call gives its pages back | Every call would fault them all in again. It remains for when the pool is full |
| Calls wait for room in a pool | Two nodes could admit two calls in opposite orders, and deadlock |
| **Each large call leases from a pool** | All communicators reuse the same warm pages |

A ring also shrinks with its communicator's share of the node's ranks. Measured by [the tests](../tests/programs/staging.c): 24 duplicates on 2x2 held 300 MiB and now
stay under 144, and 8 columns on 2x16 held 209 MiB and now stay under 64. Calls that are in flight at once beyond the pool are not bounded. They could be
planned again with rings of four slots, but those would leave most of a large node idle.

## Against the peers

In ms, with each run shown. The peer is Open MPI unless named.

| Run | Before | Now | Peer | With `vmsplice`, not built |
|---|--:|--:|--:|--:|
| 48 MiB a rank on 1x24 | | 26.0 | 34.0 | |
| 2x16 | | 62.8, 62.6 | 69.8, 72.5 | 51.9, 53.2 |
| 4x8 | | 77.6, 76.5 | 81.9, 79.7 | 64.1, 60.0 |
| 8x4 | | 86.2, 86.1 | 89.8, 86.7 | 65.6, 67.9 |
| 4x4; as an alltoallv; nonblocking | | 58.6; 57.4; 72.6 | 49.8 | |
| 4x4 with the staged route forced | 116 | 76.2, 72.4 | 49.8 | |
| 4x64 with 1,536 B a pair | 20.1 | 12.1 | 40.6, with Bruck's algorithm | |
| 4x64 with 48 KiB; beside steps | | 278; 419 | Intel MPI: 220; 278 | |
| 6x4 with 8 B, 336 B and 11 KiB a pair | 0.072, 0.13, 0.65 | 0.055, 0.082, 0.57 | 0.19, 0.19, 0.69 | |
| 6x4 with 341 KiB | 15.9 | 14.6 | 12.0 | |
| The same on the wire, at 2,500 Mbit/s | 91.9 | 98.5 | 100.9 | |
| Pencil rows on 6x4 | | 22.2, 23.4 | 22.7, 27.9 | |
| Pencil columns | | 26.0, 24.0 | 24.9, 28.9 | |
| Hot ranks | | 3.8, 5.6 | 2.5, 2.9 | |
| Few neighbours | | 0.33, 0.31 | 0.14, 0.15 | |
| Those four on 7,1,5,3,2,6, placed cyclically | 54.5; 42.8; 4.5; 0.29 | 26.3; 24.4; 5.0; 0.37 | 28.5; 24.8; 3.0; 0.20 | |

Hot ranks and few neighbours have not gained, and may have lost. We guessed that a hot rank held up its senders by granting late, and that one rank carried both nearest nodes.
Both were so in the plans and are mended, but the times hardly moved. A call with few neighbours also pays for three meetings of its node and a barrier, which the peers lack.
The loss on the wire is not explained; the shorter slabs of [pacing](pacing.md) came at the same time. A nonblocking call reads its input once more, for its guard.

## Short slabs on a lossy link

On a simulated link of 200 Mbit/s that loses a tenth of its packets, those shorter slabs were 2 KB, each with a grant. Seeds 57, 92 and 11,748 with weather then took 70 to 77 s
for one transpose, where a minute is allowed. Slabs are no longer shortened below 12 KiB, and all three pass.

## Held slots and a mismatched neighbour

Seed 1000000968 failed with "a payload has changed before its release". One rank was in an all-to-all, and had sent a slab that it had packed alone. Its neighbour
had called a reduce by mistake, and wrote its own data over that slot before it saw the mismatch. Both calls fail, so no result is wrong. But the transport held the slot as
its copy. Sent again, the frame would never pass its checksum, on a channel that other communicators share.

| Option | Verdict |
|---|---|
| Wait for all the node's ranks before the first send | The link would idle until the last rank has come |
| Always copy | Gives up the gain of held slots |
| **Copy until all the node's ranks have been seen in the call** | Nobody waits. It reads each rank's counter about once a call. Not timed |

## The test of strided memory, and its slow cost model

It was run without that model for a while, since it had passed so by hand. Under load it then failed in 5 runs of 8, with 12 to 31 MB more for strided calls than for plain ones, where 6.3 MB are allowed (measured, on 2,1).
With the model it passed 8 of 8, so the test kept it for a while. We blamed a fast link's wide windows, and were wrong.

The growth was shared memory. A rank that ran ahead into the next call found the last call's staging still leased, and took the chunks after it. So which pages a call touched was a race, and a node's two ranks reached 52 MB where 26 do.
Now a lane's next call [waits](../crates/engine/src/coll/mod.rs) until the node has ended the last lease. Those ranks must all enter the call before it can end anyway. Leasing alternate calls from the two ends would be as steady, but would always take twice the memory.
The test now runs on the measured model. Private memory still varies with what channels keep: by up to 4.2 of the 6 MiB, in twelve runs of the old build with a barrier between the calls. The new build passed eight runs of eight under load, where the old failed three of four. The wait's effect on speed was not timed.

That wait first [deadlocked valid programs](promise-checks.md#the-deadlock), since a claim outlived a call that took no lease. No test had put short and long calls in a random order. [One does now](../tests/programs/random_order.c).
