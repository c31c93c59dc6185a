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
From 24 KiB a message is lent (until [the pool](buffer-pool.md) made that needless) if a receive from the same neighbour is pending. Medians of five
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
- **The latency of 32 KiB**: one frame, so its copies do not overlap. Pieces would need a shelf that keeps half a message.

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
