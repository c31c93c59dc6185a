# A transpose whose credit waits for cores

**Problem.** With 64 ranks to a core, a transpose took four times as long as bare TCP, and a rank spent 243 to 357 ms on a core to move 3 MiB.
Slabs and windows were multiples of what start-up read of the link. But there credit waits for a core at the receiver, at the sender and at the receiver again, and no reading of idle cores shows that.
With the true link, in place of loopback, a leg was even slower.

Unless marked, figures are **measured** on 16 virtual machines of 8 cores, each with `--layout 8x64`, and 3 MiB a rank: 384 bytes a pair. They are single runs of draft builds with switches, one after the other in one job.
Sets of machines differ by a factor of two, and runs on one set by 15%. Every answer was right.

## Why it had become slower since 831c106

Read from the history, and not bisected. From 7350ecfb on, a run of 16 KiB or more goes unpacked on a fast link, each from its own sender. Start-up took these machines for loopback, and a run has 24 KiB.
So a node sent 8,128 slabs over as many connections, where 831c106 packed several runs into a slab. c8813b96 also shortened slabs from a fifth of the window to a ninth.

## The work, counted

A node has one core, and sends 190 MiB. Its two rings have 20 MiB each, so the data goes round them ten times. A wake-up costs [about 65 us](needless-wake-ups.md), which would copy 200 KB.

| For each transpose, calculated | Taken for loopback | Told a hop of 20 ms | Now |
|---|--:|--:|--:|
| Slabs of a node, each with a grant | 8,128 | 1,270 | 508 |
| Ranks of a node that use sockets for it | 64 | 56 | 4 |
| Times that a rank packs | | 127 | 39 |
| Times that it unpacks | | 182 | 40 |
| Counters that it reads for that | | 1,270 | 40 |

Copies and checksums are as before: the guard, packing, the two sockets and unpacking.

## What was built

From 16 ranks to a core, an all-to-all's slabs and window do not depend on what start-up read.

1. **What is agreed** follows from the layout alone: slabs of 6 KiB for each rank of a node, and four leaders for each core. Both ways take one connection.
2. **Ranks pack and unpack a quarter of a ring at a time.** One rank waits for a batch's slabs, and the others for that rank. A leader waits for its credit first, and so wakes once.
3. **The window is the receiver's own.** A plan offers nine, from 4 slabs to 64. Each leader [times the stream](../crates/engine/src/pacing/credit.rs), and takes what passes in 0.3 ms for each rank on a core, and two hops. With no step beside it, it takes twice that.
4. **Peers are taken in a scattered order.** See below.

`MPI_Alltoallv`'s stream has the slabs and the window, but no batches, and only on links under 8 Gbit/s. On loopback at 32x16 they cost it 510 to 600 ms for 240 to 360 (on a busy machine). Nothing changes with fewer ranks to a core.

## What each part gains

The first set, where bare TCP needed 12.6 s, one machine lost 40% of its cores to its host, and a step alone took 150 ms. Waiting was as at ddb33aa3.

| | Alone, s | A rank on a core, ms | A leg, s | A step in it, ms |
|---|--:|--:|--:|--:|
| Only the true link, of 128 Mbit/s a node | 21.2 | 142 | | |
| Slabs of 168 KiB, batches, a least window of 0.7 MiB; 56 leaders | 11.8, 9.0 | 75, 57 | 30.6 | 583 |
| And 4 leaders | 10.8 | 55 | 19.3 | 326 |
| And slabs of 384 KiB | 10.3 | 46 | 17.7 | 237 |
| Those with 56 leaders | 9.5 | 52 | | |

The second set, where bare TCP needed 6.3 s and a step alone 95 ms. It also has [the one sleeper](one-sleeper.md).

| | Alone, s | A leg, s | A step in it, ms |
|---|--:|--:|--:|
| **A least window of 1.5 MiB; twice that alone** | **6.8** | **10.8, 8.8** | **246, 210** |
| Four times that alone; eight times | 8.6, 9.0; 8.1 | | |
| A least window of 2.25 MiB | | 9.7 | 246 |
| 2 leaders, with four times alone | 10.6 | 10.1 | 233 |
| And slabs of 768 KiB | 9.7 | 10.8 | 193 |
| And 1 leader | | 15.4 | 173 |

A rank then spends 31 ms on a core, and sleeps 264 times.

## A jam among 64 machines

At 512x64 and 12 MiB a rank, bare TCP needed 26.8 s, the transpose 50.8 and a leg 68.7, with the cores idle for two thirds of the time. A delay travelled round the ring of nodes: two to four machines sent at twice the mean rate, and the rest waited.
A node took its peers in order, and eight in a row share a host. So a whole window was for one host, and when that was late, the node was late for the next.

Now each target is 0.618 of the ring from the last. A fluid model of 64 hosts, one of them 10 to 80% slower than the others, gave these times over the slowest link's (**simulated**, one run each):

| Window, slabs | In order | Scattered |
|--:|--:|--:|
| 4 | 1.82 | 1.24 |
| 8 | 1.56 | 1.18 |
| 16 | | 1.06 |

When every host also stalls for 250 ms every 20 s, the model takes 1.7 to 3.6 times in either order. A late slab holds up its leader's later ones, and so reaches every node within a few windows.

Another set of 64 machines then ran the scattered order, with the narrower window and 6 MiB a rank. Bare TCP had a third of the first set's rate there, and needed 40.6 s.
The first transpose, which opens the connections, took 58.4 s, and the second 33.2. A leg took 50.6 s, with steps of 837 ms against 376 alone.
That is one run, and **the old order was not run on that set,** so the order's own gain is only simulated. TCP sent 66,000 to 157,000 segments again in each phase.

## What failed

- **Timing alone.** The first version had a least window of 0.7 MiB, and let credit take 48 or 96 ms. Beside steps it took 115 ms whatever the window, since the slowest machine's cores were full, and the window stayed at its least.
  A step there takes its own time and 3.6 windows of that machine's work. Both grow with the machine's slowness, so one window in bytes suits all such machines. The timing only widens it, for links and cores that are quicker.
- **A wide window for a transpose that is alone.** 6 MiB a node was a quarter slower than 3. We suppose that the tunnel drops packets.
- **No window for a lone transpose on a link read as fast.** If the reading is wrong, it took up to 1.5 times the link's time (simulated).
- **Bands,** whose slabs need no grants: 10.7 s, against 9.0 to 11.8.
- **Replacing the rules of [pacing](pacing.md).** They never ran on shared cores, and were left as they are for ranks that have a core each.

With the narrowest window's multiple rounded before it was doubled, a lone stream could stay at its least window. A simulated test found that, after the runs above.
