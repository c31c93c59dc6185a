# More peers than sockets

**Problem.** Once rank 0 heard from more ranks than it may have connections, nearly every message took a new one. Among 32,832 ranks, one short message from each was not done in 40 s.
Pencil columns have the same trouble on every rank.

| Option | Why not, or why |
|---|---|
| The [detours'](detours.md) relay | A tunnel is one connection at each end for each channel, so rank 0 saves nothing |
| Datagrams with no connection | No third party, but 196,608 senders into one socket buffer need a congestion control of our own. A silent receiver cannot be told from a cut |
| One gateway, on the sender's node | Rank 0 needs a connection for each node. Under 1,024 files it has 410 |
| All of a node's traffic through its leader | [Tried before](connections.md). Halos waited for a leader that computed, and its death lost other ranks' frames |
| Gateways reached through shared memory | Saves two system calls a hop. But the fault simulator and the channels' seeded world would not run it |
| **A gateway on each node, reached by ordinary channels, only for a process that has overflowed** | Chosen, and the only one built |

What it takes from the relay is that numbers and checksums stay with the two ends. So forwarding is only a guess, like a datagram, and after a second the channel connects as it always did.
A job in which no table fills, such as the main job, never forwards. [The design](../docs/design/channels.md#forwarding) has the rules.

**Round trips.** In a communicator of over about 4,700, a sender's credit covers only the RTS of a message of 256 bytes. A blocking receiver then paid a round trip for each, which is
72 s for 32,767 at the 1.1 ms a hop of the real run. More credit would pass the budget. So each match now [prefetches](../crates/engine/src/p2p/receive/prefetch.rs) the next announced messages, up to 128 KiB.

**What failed.** At first an acknowledgement could stay unwritten until the next poll. Every message arrived, but no channel was ever empty, so no neighbour became a regular.
