# Where a step loses its time beside a transpose in bands

**Problem.** At 512x64 [bands](bands.md) gave 1,503 steps a second at 84% of the link with priorities, and 1,210 at 86% without. The aims are 1,600, at 85% and 80%.

All figures are **simulated**, with 300 us of computing and halos of 4 KiB. No cost of the simulator's was changed. [A patch](spared-leaders.patch) has the switches and the trace.
Short runs give the mean of their last two thirds of steps, which leaves out the slow first one. Their share of the link is good to a few points.

## A step, in us from the mean end of the one before

| 512x64, with priorities | Computing ends | Halos end | Allreduce ends |
|---|--:|--:|--:|
| The mean rank | 306 | 412 | 657 |
| The last | 389 | 499 | 722 |

The last rank leaves the allreduce 65 us after the mean, and the next step waits for it. Also, 14 of the allreduce's 22 leaders carried slabs: the plan spared 8 ranks, which was right for three hops.

## Options

| With priorities: a step in us, and the link | 130x64, 13 ms | 512x64, 7 to 10 ms |
|---|--:|--:|
| Before: 8 ranks spared, and 28 peers with 2 leaders each | 633, 89% | 657, 82% |
| **22 spared, and 14 peers with 3 leaders each** | 620, 84% | **640, 89%** |
| And a window of 4 MiB | | 636, 90% |
| And slices end 20 us earlier in the allreduce, and 10 in the halos | 609, 84% | 627, 85% |
| 35 us earlier, and the link booked for 12 writes | | 624, 84% |
| 16 spared | 619, 87% | |
| Only slices that end 40 us earlier | 620, 77% | |
| That, and 24 spared | 603, 74% | |
| That, with a wait's end predicted from its last end, and not from its start | 602, 75% | |
| 22 spared, and 22 peers with 2 leaders each | | 619, **55%** |

**Chosen:** spare as many ranks as the root of the number of nodes, while enough are left to fill the link. The last row shows a trap: a band's width was rounded up, so two leaders had two peers each, and held all back.
Nodes of 48 ranks had that too. The width is now rounded down, and a peer has two or three leaders, whichever uses more ranks. **The cost** is 1,533 connections a node for 1,022.

Earlier ends trade the link for steps, at about 3 us for a point, and `pacing` was left alone. We expected much from the better prediction, and it gave nothing. Nor did smaller batches of unpacking, more writers, or longer or no shifts.

## At full size

    make forecast FORECAST='--algorithms shoal --parts both --compute-us 300 --halo-bytes 4096 --first-ms 80 --priorities'

| 512x64, over a quarter of the transpose | Steps a second: before, and now | Aim | p99, us | Share of the link | Aim |
|---|--:|--:|--:|--:|--:|
| With priorities | 1,503, **1,562** | 1,600 | 797, 733 | 83.9%, **88.1%** | 85% |
| Without | 1,210, **1,200** | 1,600 | 1,352, 1,087 | 85.8%, **90.7%** | 80% |

**Both aims for the link hold, and both for steps are missed.** These runs also have [the new order of waits](needless-wake-ups.md).

Without priorities each of three hops waits in the longest of 512 queues. Senders that write in random order make that about 20 slabs, or 80 us (calculated), and nothing here changes it.

## Nodes of 192

Bands had lost on 73x192. That run had 300 bytes a pair, so a rank's 57 KiB for a node were cut into slabs of 28 KiB. The loss goes with such short slabs, and not with the node's size.
They take more writes, and pacing treats frames under 40 KiB as a slow link's. Which of the two matters was not tried.

| 200 Gbit/s, with priorities, 8 ms | Slabs in bands, KiB | Without bands | In bands, with 24 spared |
|---|--:|--:|--:|
| 64x192, 336 bytes a pair | 32 | 700, 60% | 687, 61% |
| 64x192, 256 bytes | 48 | 695, 67% | 680, 74% |
| 192x192, 256 bytes | 48 | 827, 51% | 834, 70% |

So bands probably suit 1,024x192. They are still not chosen there, since that size was not simulated again, and its last band would be nearly twice as wide as the others.

**The plan for 512x64 is still not proved.** It needs over an hour of a core, and the run was stopped for lack of one. The checker proves bands with two and with three leaders for a peer on up to 300 ranks.
