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
A gateway that stayed stopped cost a second for every exchange, so a silent one is now passed over.

A soak with small tables then found an older fault. A receiver whose window for credit was full, and who recalled a sender's credit meanwhile, paid that sender nothing, again and again, for ever.

## What each change gains

**Measured** with [growth.c](../tests/programs/growth.c), one run each, on 16 cores at a load of 200 to 500. So connections and processor time count, and wall time does not.
Connections are those of the whole job: start-up, and 12 rounds, or 5 on 16x64.

| Forwarding; each rank sends rank 0 256 bytes | Connections before | Now | Rank 0's processor time a message before, us | Now |
|---|--:|--:|--:|--:|
| 8x6, 72 files | 401 | 86 | 154 | 25 |
| 12x32, 256 files | 3,976 | 661 | 146 | 17 |
| 16x64, 1,024 files | 3,810 | 2,263 | 152 | 22 |

| Columns of one rank a node | Connections before | Now | The job's processor seconds before | Now |
|---|--:|--:|--:|--:|
| Forwarding: 32x3, 72 files, 1,000 bytes a pair | 23,378 | 2,957 | 21 | 13 |
| The same with 48,000 bytes, where only the grants are forwarded | 77,368 | 45,099 | 54 | 52 |

**Blocks of over 16 KiB still take a connection each.** Forwarding them would copy each byte three times, and all of a node's columns reach one gateway at once. On 64x6 with 128 files,
some channels then waited for seconds and took needless detours, before this change and after it. The cure is more sockets. Most systems have a hard limit far above the soft 1,024, and the library
[keeps its sockets there](descriptors.md), so they no longer count against the soft limit. With a hard limit of 4,096, that job opened 13,087 connections for its 12,096 pairs, in place of 37,217, and took no detour.

**Prefetching,** simulated with 32,768 engines: receiving from each rank in turn waits for 113 round trips, in place of one for each.

## On a quiet machine

**Measured** on 32 idle cores with 1,024 files, one run each, and two of the new build on 16x64. The old build had link-time optimisation, and the new one had none.

| 256 bytes to rank 0, five rounds | Rank 0's processor time a message before, us | Now | A round before, ms | Now | Connections before | Now |
|---|--:|--:|--:|--:|--:|--:|
| 16x64 | 107 | 9.3 and 9.5 | 118 | 14 and 18 | 3,752 | 1,580 |
| 48x128 | 720 | 66 | 5,250 | 965 | 60,628 | 7,813 |

A message on 48x128 then cost seven times what it did on 16x64, where the bar is two. There it was a rendezvous, which is up to four frames and their acknowledgements, each with a write of its own.

## A cheaper rendezvous, and fewer of them

**Measured** once each on 12x40 with 200 files, at a load of about 300. The first allowance was forced to that of 6,144 ranks. With its own allowance, a message took 15 us.

| Each on top of the last | Rank 0's processor time a message, us |
|---|--:|
| Prefetches are asked for in batches, and late senders are not passed over | 79 |
| A prefetch returns the credit of its RTS, so the sender's next message is not held | 49 |
| Envelopes wait for the next poll, and share a write | 36 |
| A message of up to 4 KiB goes eagerly if its sender has the credit, even over half of its allowance | 36, and a third less wall time |

The last only moves the step from 4,700 ranks to 8,192, beyond which the credit would pass the budget. It costs memory: a first flood there is now held whole. The others serve any size.
[Lists of acknowledgements](flood.md#six-times-the-senders) came next. Without them a message on 16x64 took 95 us, and with them 57 and 74, on a slow machine.

| **Measured** on 32 cores with 1,024 files, once each, us a message | 16x64 | 48x128 | Ratio |
|---|--:|--:|--:|
| Rank 0's processor time before, on the slow machine | 65 | 76 | |
| Now, on the same | | 42 | |
| Now, on a quiet one | 20 | 32 | **1.6** |
| Wall time there | 34 | 104 | **3.1** |

**The bar holds in processor time, and not in wall time,** in which rank 0 waits for senders that share a core with 191 others.
The 20 us is twice the 9.4 above, which had fewer rounds and another machine. The old build was not run on this one, so a loss on 16x64 is not ruled out, though the slow machine showed none.
With 1,024 files, messages between all local pairs took 79 MiB of shared memory on a node of 192, and 108 on one of 256.
One run of 48x128 on the slow machine, without the last change, took a healthy rank for paused in its first barrier.
