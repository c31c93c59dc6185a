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
- A late porter holds up ranks that are not its neighbours for 0.4 ms, as [below](#a-late-porter). So only a call within 1 ms of the last makes bundles, and a miss stops them for 32 to 65,536 calls.
- With 2% of packets lost on 3x3, 300 calls took 21 and 22 s, against 22 and 23 without bundles.
- An early rank spins for up to 16 us before it sends.
- The gain is that of sends at 12 us each. No real adapter was timed. Where a send costs 3 us, handing out will take most of it.

## A late porter

The first design left it to each sender's loss timer to get round a porter that had not come. A sender that had finished its call and computed took up to 400 ms over that. It broke the promise that a neighbourhood call waits for neighbours only.

| Way | Verdict |
|---|---|
| Take bundles out | Not needed |
| Each sender stays until its block is acknowledged | Not built. That comes only with the next call |
| Only a rank that has been heard in this call is a porter | Not built. In a call that all begin together, none has been |
| **The porter is one whose block the carrier awaits, in a blocking call** | Built. The carrier cannot leave before the porter has entered, nor the porter before it has read the bundle. After 0.4 ms the carrier sends the datagrams singly |

So nonblocking and persistent calls make no bundles now, nor do calls off the main thread. A rank that helps its crew while it waits sends single datagrams.

Release builds on 4x4, in turn, on 16 cores of a busy machine:

| | Before | Now |
|---|---|---|
| The longest wait of a rank that is no neighbour of one that is 0.5 s late, in ms. Three runs of eight late ranks (measured, on loopback) | 30, 31, 37 | 0.50, 0.48, 0.53 |
| `fields`, us for a neighbourhood call (emulated, `--tuned --direct`) | 22.2, 35.5, 21.3, 20.8, 21.3, 28.5, 20.1 | 20.7, 24.4, 20.8, 20.5, 21.7, 20.0, 19.3 |

So it costs that benchmark nothing. The loss for nonblocking calls was not timed, and is presumably the whole gain of bundles.
[A simulated test](../crates/sim/tests/sim/messages/bundles.rs) keeps each rank away for 5 s in turn, in graphs with and without one-way edges, and allows a bystander 1 ms and a round trip. The first design failed it with 20 ms.
Simulated ranks take turns, so there a carrier has only its own datagrams.

**What remains.** A carrier or a porter that is *stopped inside the call* while it has a bundle costs what a lost packet does: up to 400 ms, if the sender computes. A porter that comes after a recall hands out doubles, which hide as many lost datagrams from the count of losses.

## What is left
A call still takes 20 us more than the bare one. The bare program has no cipher, numbers, copies for resending, matching or lock. In a trace of the first draft, about 12 us pass between a rank's last read and its next send, and it is
the sum of the hand-out, opening 2.5 datagrams, the call's end and start, and sealing as many. Callgrind counted 12,000 instructions for the call even inside a node, while each send still had a request. With the send and the read at 15 us, 2.5 would leave 5 us for all that.
