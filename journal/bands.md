# A transpose in bands

**Problem.** At 512x64 the forecast gave about 1,400 whole steps a second beside a transpose with priorities in the switch, and 900 without. The job needs 1,500, and the aim is 1,600.
[Batches in step](lockstep.md) reach 1,600, but with 32,704 connections a node, and bare steps lose by them.

**Result: adopted.** A node trades all its slabs with 28 peers before it goes on to the next 28. Pacing is unchanged, and a node needs two connections to each other node.

All figures are **simulated** by `make forecast`, with 300 us of computing and halos of 4 KiB unless stated. No cost of the simulator's was changed. Each cell is steps a second, and the share of the link.
Most runs are the first 16 to 20 ms, so they have 15 to 30 steps with the slow first one among them, and a few points are noise.

## At full size

    make forecast FORECAST='--algorithms shoal --parts both --compute-us 300 --halo-bytes 4096 --first-ms 80 --priorities'

| 512x64, over a quarter of the transpose | Steps a second | Aim | p99, us | Share of the link | Aim |
|---|--:|--:|--:|--:|--:|
| With priorities | 1,503 | 1,600 | 797 | 83.9% | 85% |
| Without | 1,210 | 1,600 | 1,352 | 85.8% | 80% |

**Both aims for steps are missed,** and the job's 1,500 are only just reached, with priorities. A node has 1,022 connections for the transpose (calculated). The old order was not run for as long: over its first 16 ms it gave [1,407 and 904](two-hops.md).
With one queue in the card, run only on 130x64, bands give 853 steps a second at 85%, and the old order 837 at 68%.

## How it was found

A trial of another idea happened to give 1,324 steps a second at 80% on 64x64 without priorities, under the old rules. Its incoming ring held three rounds of all 63 peers, so [slabs were each other's credit](bursts.md), and no grant was sent.
Among 511 peers a single round does not fit the ring. So the order was changed, to make every job look like a small one. A port then also has the same few senders in every step, however far the nodes have drifted apart.

## What each part gains

| 258x64 | With priorities | Without |
|---|--:|--:|
| Before: slabs of 96 KiB, all peers in turn, grants | 1,397, 88% | 934, 58% |
| Only a deeper incoming ring | 1,393, 89% | 984, 74% |
| Only a window of 8 MiB, for about 20 | 1,418, 73% | 1,128, 65% |
| Only slabs of 48 KiB | 1,482, 76% | 1,302, 81% |
| Those three, and the link booked for four writes ahead | 1,506, 62% | 1,308, 65% |
| And bands of 56, with grants | 1,510, 64% | 1,342, 66% |
| **And slabs as each other's credit** | **1,519, 88%** | **1,280, 87%** |
| The same in bands of 14 | 1,511, 89% | 1,253, 87% |

Short slabs give most of the steps: 128 a step divide evenly among 56 leaders, and each fits a wait. A narrow window keeps the queue short, but with grants it starves the link, since grant and slab each wait for a step's computing.
Bands remove the grants, so the link stays full.

| 130x64, as built | With priorities | Without |
|---|--:|--:|
| Before, with slabs that their senders carry | 1,423, 89% | 874, 65% |
| **Bands of 28, a least window of 3 MiB, rings of 10 and 30 MiB** | **1,554, 87%** | **1,278, 88%** |
| Rings of 15 and 36 MiB | 1,544, 88% | 1,248, 89% |
| Those, with bands of 14 | 1,540, 84% | 1,239, 88% |
| Those, with a window of 2.25 MiB | 1,547, 81% | 1,380, 80% |

The window trades steps without priorities against the link with them. It is 3 MiB, because the manual advises priorities.

## Other jobs

These were not tuned for.

| 64 nodes | Before | In bands |
|---|--:|--:|
| 64 ranks each, with priorities | 1,445, 85% | 1,591, 84% |
| 1 ms of computing, with priorities | 694, 47% | 729, 48% |
| The same without | 528, 43% | 676, 51% |
| Bare steps, without priorities | 3,306, 92% | 4,405, 95% |
| 32 ranks each at 25 Gbit/s, with priorities | 1,464, 82% | 1,537, 80% |
| 32 ranks each at 100 Gbit/s, with priorities | 1,338, 72% | 1,534, **58%** |
| The same without | 1,096, 67% | 1,467, **60%** |
| 73 nodes of 192 at 200 Gbit/s, with priorities | 1,291, 71% | **1,252, 60%** |
| The transpose alone | 98% | 99% |

**The cost.** Among up to 256 nodes, slabs used to go straight from the sender's buffer. They are now packed, which is one more copy, and there are twice as many writes. So bands are chosen only where the link is the limit:
from 64 nodes on, with 32 to 64 ranks each, on fast links, with a core for each rank, and for blocks under 32 KiB. Why nodes of 192 lose was not traced. In return such a node needs 2 connections to each peer, where it needed one for each of its ranks.
No layout of the testbed takes bands, and **no real network that fast has run them.** `SHOAL_ALGORITHM=streamed:copies=2` gives the old order.

The checker proves bands on small layouts, and the simulator repairs them through resets and damage. The seeded faults of CI also held once with bands forced, though many of those jobs have too few nodes for any.
The plan for 512x64 has not been proved.

## What stands in the way

With priorities a step takes 665 us, against 570 alone and 625 for the aim. A rank packs, writes, reads and unpacks 96 KiB in each step, and every step waits for whoever is in the middle of a slice.
Without them, both hops of the allreduce and the halo also wait in a port that is 86% busy. Sending only in the step's last wait empties it, but then the link idles: 1,390 at 76%, and with priorities 1,544 at 68%.
Only one sender for each port gave both, and that takes a connection from each rank to each node, or datagrams.

## What failed

On 130x64 or 64x64, with packed slabs:

| | With priorities | Without |
|---|--:|--:|
| A fixed number of slabs in each step, counted from the call's start: 64 of 96 KiB | 1,486, 70% | 1,389, 65% |
| 128 of 48 KiB | 1,515, 71% | 1,433, 68% |
| Bands of 2, sent only in the last wait | 1,457, 58% | 1,263, 55% |
| Bands of 8 with slabs of 96 KiB | 1,455, 70% | 1,132, 78% |
| The same with 88% of the link booked | 1,466, 65% | 1,242, 68% |

A fixed number was set by hand. To choose it, all ranks would have to agree on the length of a step, since ranks that differ by 1% drift apart by a slab in every other step.
