# A node's datagrams share a packet

**The problem.** A short neighbourhood call between nodes took as long as under the peers. On 4x4 a rank has 2.5 neighbours on other nodes, and each send costs it 12 us on the test bridge.
A bare program that sends one packet for each pair of nodes takes 14 us in all. [bundle/mod.rs](../crates/transport/src/channel/bundle/mod.rs) has the design.

## The options

| Way | Verdict |
|---|---|
| A plan, with leaders that gather the node's blocks | A rank would wait for others that are not its neighbours, and [only an edge's two ends know its length](neighbourhoods.md#one-packet-for-each-pair-of-nodes-tried-outside-the-library) |
| A relay of plain messages in the engine | The same wait. And a relay that dies would fail its bystanders' messages |
| One socket for the node, which any rank reads | No porter could be late. But every poll makes a second system call, on a socket that 64 ranks lock. Not built |
| **Sealed datagrams that any rank of the node may carry** | Built. A datagram may already be lost, doubled or late, so nothing above the channel changes, and no rank's fault can do more than a network's |

Plain `MPI_Isend` makes no bundles. It would have to hold its frame under [the alarm](batches.md#what-each-part-gains), which costs as much as the send that it saves.

## What each part gains
Emulated on a kernel bridge, in us for one checked `MPI_Neighbor_alltoall` of 512 bytes (`fields`). Release builds on a machine of their own, three runs in turn.

| | 4x4 | 4x8 |
|---|--:|--:|
| Before | 52.4, 55.1, 56.6 | 43.2, 46.4, 41.1 |
| Bundles | 35.4, 30.5, 34.3 | 47.6, 35.4, 36.7 |
| The better of Intel MPI and Open MPI | 54.2, 51.5, 45.5 | 44.3, 47.5, 44.4 |

That is 1.5 times the best peer's speed on 4x4 and 1.2 on 4x8, by medians. **The target of 2.5 is missed.** A later series took 32 to 39 us on 4x4 while its host was quiet, and 40 to 53 while it was not. Halos of 8 fields, which make no bundles, took 142 and 240 us on 4x4, against 141 and 238.

The first build gained half as much: 41 to 45 us against 52 to 60, in drafts on a busy machine. A trace of its system calls showed 19 sends a call where 8 would do, for two reasons. They were mended together.
- **A rank waited for its crew for a third of a send's time.** One that came later sent alone, fell further behind, and the node never got back in step. It now waits for a whole send's time, which cannot make the node's last send later.
- **Housekeeping closed a rank's desk every millisecond,** so the porter sent its datagrams on by UDP, and was then late itself. Only a rank that is about to sleep closes it now.

The same build has one more change, which was not timed by itself: a block that leaves at once takes no request, and carries the credit that its receiver is owed.

## The price
- **A late porter holds up ranks that are not its neighbours,** until their senders' loss timers run. That is 0.4 ms if a sender is waiting in a call, and a tick or two of 200 ms if it computes.
  So only a call within 1 ms of the last makes bundles, and a miss stops them for 32 to 65,536 calls. [A simulated test](../crates/sim/tests/sim/messages/bundles.rs) keeps each rank away for 5 s in turn, and no bystander waits for 1 s.
- With 2% of packets lost on 3x3, 300 calls took 21 and 22 s, against 22 and 23 without bundles.
- An early rank spins for up to 16 us before it sends.
- The gain is that of sends at 12 us each. No real adapter was timed. Where a send costs 3 us, handing out will take most of it.

## What is left
A call still takes 20 us more than the bare one. The bare program has no cipher, numbers, copies for resending, matching or lock. In a trace of the first draft, about 12 us pass between a rank's last read and its next send, and it is
the sum of the hand-out, opening 2.5 datagrams, the call's end and start, and sealing as many. Callgrind counted 12,000 instructions for the call even inside a node, while each send still had a request. With the send and the read at 15 us, 2.5 would leave 5 us for all that.
