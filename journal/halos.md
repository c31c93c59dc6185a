# Halos inside a node

**The problem.** On 1x16 a halo exchange was at 0.5 of the best peer for 8 B, and at 0.6 to 0.7 from 32 to 64 KiB, the sizes that
ocean models use all day. [Tuning](short-messages.md) had had its turn.

## How we measured
Whole runs differ by up to 40% on this virtual machine, even when it is quiet. So options were switched from batch to batch
inside one run, in turn with a bare exchange through shared memory, which shows what the hardware allows. Measured, us:

| | 8 B | 1 KiB | 4 KiB | 16 KiB | 32 KiB | 64 KiB |
|---|--:|--:|--:|--:|--:|--:|
| bare, two copies, payload 56 bytes into its first line | 1.1 | 4.1 | 7.6 | 22.8 | 38.3 | 76.6 |
| the same, payload on lines of its own | 1.2 | 3.3 | 6.9 | 21.2 | 36.7 | 72.2 |
| and the writer prefetches them | 1.1 | 2.5 | 5.8 | 21.4 | 39.0 | 75.0 |
| bare, one copy | 7.3 | 8.3 | 12.8 | 25.5 | 43.2 | 77.0 |
| two copies at 56 bytes, in another run | 1.2 | 3.9 | 7.7 | 26.0 | 50.5 | 101 |
| one copy, in that run | 6.9 | 7.7 | 10.6 | 22.0 | 36.2 | 66.0 |

So up to 4 KiB our own instructions are the loss, and from 32 KiB the second copy is.

## Less work
Callgrind counted 20,300 instructions for four `MPI_Irecv`, four `MPI_Isend` and an `MPI_Waitall`, some of them in idle
passes. Now it counts 11,800.

- **A send that leaves at once has no request**, and all such share one handle, which `MPI_Waitall` just clears.
- **Sends and receives have types of their own.** An `Action` was copied whole twice a call, and matched on at each step.
- **A pass takes one frame from each ring first, and stops when no request is pending.** The slowest rank used to read
  on into its neighbours' next step, and copy those messages to the shelf and out again, which made it slower still. Gain: 7 to 15%.
- **A payload stays off the line that its reader polls**, and the writer prefetches its first KiB: 5.9 to 5.3 us at 1 KiB.
- **All ranks do their chores on one beat.** Each makes a system call or two a millisecond, and its neighbours wait. The mean
  exchange of 8 B was 1.2 to 1.3 us above the median without the beat, and 0.7 with it (two runs each).

## Trades
From 24 KiB a message is [lent](../crates/engine/src/mailbox/outgoing/trade.rs) if a receive from the same neighbour is pending. Medians of five
alternating runs, us:

| | Two copies | Lent | Open MPI | Intel MPI |
|---|--:|--:|--:|--:|
| 32 KiB | 54.0 | 46.0 | 43.9 | 43.1 |
| 64 KiB | 105 | 77.3 | 74.4 | 80.8 |

The price: such a send is buffered only once it has stalled, after 0.1 to 0.2 s, and until then waits for its receiver. After
that the group sends 100,000 such messages whole. We nearly dropped the idea: when the two ways took turns inside one run,
lending lost, probably because the kernel's records of the pages had left the cache.

The halo of 100 KiB seemed to be at 0.72. It was merely our first size with one copy, and its first batches were slow; the peers
paid that at smaller sizes. The benchmark now warms up three times for all.

## What failed
- *Overlapping the two copies of a whole message.* The writer announced each 4 KiB, and an idle reader prefetched it. The
  latency of 32 KiB fell by 10%, and the halo's time rose by 8%.
- Uncached stores into the ring, `cldemote` on long records, hand-written copy loops, and rings of half or four times the size:
  worse, or within the noise.

## What is left
- **8 B**: a message still takes about 2,900 instructions from end to end, spread evenly over the checks of arguments and bounds, two
  locks, the recorder, the handle, the request and the frame's number. The bare exchange takes 1.1 us, Open MPI 1.5 to 2.3, and we 2.4 to 3.2.
- **Halos of 16 KiB**, where one copy and two cost alike. Intel MPI's two are faster than ours, and we do not know why.
- **The latency of 32 KiB** was one frame, whose copies did not overlap. It now travels [in pieces](#a-third-round).

## A second round
The machine was busy with other work, so ranks were pinned, and builds took turns. Runs still fell into a fast and a slow mode, up to
1.9 times apart. The figures are the best of five to seven runs, in ns for each message of 8 bytes. Each row includes those above it.

| | Stream, 1x2 | Of that, `MPI_Irecv` | [Four senders](../bench/funnel.c), posted receives | The same, from any rank |
|---|--:|--:|--:|--:|
| before | 140 | 50 | 219 | 118 |
| receives [filed by pattern](idle-requests.md) | 143 | 52 | 202 | 116 |
| a burst ends at an early message; request slots are written in place | 133 | 45 | 185 | 113 |
| a region's keeper is dropped by value | 128 | 39 | 169 | 118 |

- **Dropping an `Arc` takes its address.** So every `Region` lived in memory, and three stalled copies of it were about half of an
  `MPI_Irecv`'s samples. We had blamed padding and unwinding alone.
- **A sender that is ahead** had its whole burst moved to the shelf while the receiver waited for another. Now it stays in the ring.
- Passing results and events by reference removed two more stalls: 166 to 154 ns, in a slower series than the table's.
- **A message to the rank itself** was copied twice, and on 1x2 half of the halo's messages are such. If its receive is posted, it
  is now copied once. The halo of 8 B went from 1.27 to 0.93 us, and that of 256 KiB from 133 to 111.

Against the best peer, by medians of three to five runs in turn, these still miss. Such ratios moved by 0.1 to 0.3 between series.

| | Ratio |
|---|--:|
| stream of 8 B, 1x2 | 0.50 to 0.62 |
| latency of 32 KiB, 1x2, which nothing here changed | 0.75 |
| halos on 1x2: 8 B, 256 B, 32 KiB | 0.55, 0.76, 0.83 |
| four senders inside a node, 8 B: posted, from any rank | 0.42, 0.51 |
| the same, 32 KiB | 0.77, 0.56 |

Four senders of 1 KiB are at 1.3. Three on other nodes, with `--direct`, are at 1.6 to 3.3. The halos on 1x16 need a quiet machine, and were not timed.

## A third round
Measured on a virtual machine whose host was at times busy: the best of three to five short runs, with the options in turn.
[Point to point](point-to-point.md#the-latest-ratios) has the ratios.

**Whole messages in pieces.** A long message's head was a frame of its own kind. It is now ordinary pieces, and a receive only counts
the bytes that it lacks. So inside a node a message of over 8 KiB can be all head, if its sender has nothing else to do.

| 1x2, us | Latency, 16 KiB | 32 KiB | 64 KiB | Stream, 32 KiB |
|---|--:|--:|--:|--:|
| one frame | 3.4 | 6.2 | 11.2 | 3.1 |
| pieces of 16 KiB | | 5.7 | 8.9 | 3.2 |
| of 8 KiB | 3.3 | 5.5 | 9.1 | 3.4 |
| of 4 KiB | 3.0 | 5.2 | 8.9 | 3.9 |
| from 4 KiB, each as long as all before it | | 5.3 | 9.5 | 3.4 |
| **from 4 KiB, each half as long as all before it** | 2.9 | 4.9 | 8.8 | 3.1 |
| Intel MPI | 2.6 | 4.7 | 7.7 | 3.7 |

Pieces for every sender took the halo of 16 KiB from 30 to 33 us, hence the condition.

**Short messages.** The stream of 8 B went from 125 to 110 ns, the latency from 280 to 250, and the halo from about 2.7 us to 2.3.
- Callgrind counted 900 instructions at the sender and 1,700 at the receiver. We took out 100 at each: a finished send reserves no
  handle, `MPI_Waitall` looks each handle up once less, and a lock makes no call. The stream hardly moved, to 123 ns.
- What moved it was three more stalled copies, found by instruction in `perf`: the event, the result and the pattern.
- A pass first looks at all rings, so that their misses overlap: 2.6 to 2.35 us for the halo, by medians. That was by prefetching. Loads do as well,
  and spare an idle pass its sweep.

**Many senders.** The chores of each millisecond moved a burst from every ring to the shelf. They now stop at an early message, as
other passes do. Four senders of 32 KiB, received from any rank, went from 4.4 to 3.8 us.

**No gain:** the fence after the sweep and not before it; no look at the next stamp's place; no `cldemote`; no claim of the next
lines; a longer prefetch by the reader; prefetching four records ahead; pulled pieces of 16 KiB.
