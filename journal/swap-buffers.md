# Halos: buffers that change owners, and a shorter path

**The problem.** After [two rounds of tuning](long-halos.md), halos on 1x16 had 0.76 of the best peer's speed.

Times are measured, in us for one exchange with four neighbours that also fills and checks its buffers. The machines are virtual.

## The roofline
A bare exchange on 16 cores, with no MPI. Medians of seven batches, with the variants in turn. Long messages go in pieces of 32 KiB, and all but the first row of single copy read them once more, as the guard does.

| Zen 3 | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| Filling, checking and signalling, with no payload moved | 0.58 | 1.29 | 5.3 | 39 | 296 | 1,363 |
| A ring of 128 KiB | 0.60 | 2.35 | 13.6 | 96 | 762 | 4,522 |
| The same, written round the cache | | 2.52 | 9.2 | 69 | 533 | 4,163 |
| **Two swap buffers each** | | 2.08 | 7.8 | 55 | 440 | 3,479 |
| The same, read round the cache | | | | | 870 | 3,742 |
| The whole message in the send, round the cache | | | | | 539 | 4,028 |
| Single copy | | | | 125 | 777 | 3,009 |
| Single copy with a guard's pass | | | | | 822 | 3,861 |

A ring's line crosses between the cores twice for each use. A swap buffer, which now comes from [a pool](buffer-pool.md), is written by whoever read it last, and crosses once.
Zen 5 gave the same order, except that single copy lost at 1 MiB too: 4,348 against 2,790. Prefetching for writing, `rep movsb`, hand-written loops and pieces of 16 or 64 KiB gained nothing over `memcpy`.

## What each change gains
Builds took turns, and the figures are medians of three runs on Zen 5, unless a row says otherwise. The new builds had 16 code generation units, where a release has one.

| Change | Halo | Without | With | Kept |
|---|---|--:|--:|---|
| Swap buffers, with the first cuts in instructions | 1x16, 4 KiB | 11.3 | 8.4 | Yes |
| | 1x16, 32 KiB | 58 | 43.5 | |
| Holes in the posted queue, a ring's first line as words, no allocation in `MPI_Waitall` | 1x16, 8 B | 4.09 | 3.56 | Yes |
| Those, and four stalled copies removed | 1x16, 8 B | 3.61 | 3.15 | Yes |
| A receiver waits 256 passes for fragments, and a mutual exchange takes the ring at any size | 1x16, 256 KiB | 528 | 444 | Yes |
| The same on Zen 3, four runs | 1x16, 256 KiB; 1 MiB | 650; 5,390 | 649; 5,020 | |
| Credit rides in a dialogue, whose allowance is raised. Zen 3, four runs, with all the other changes | 4x8, 32 KiB | 231 | 169 | Yes |
| Of that, raising the allowance | 4x8, 32 KiB | 177 | 169 | Yes |
| A fragment waits for room, where it was copied into a queue. Zen 3, two runs | 1x16, 256 KiB | 602, 701 | 588, 620 | Yes |
| A fragment waits for a swap buffer | 1x16, 256 KiB; 1 MiB | 547; 3,509 | 603; 4,250 | No |
| The same for only 128 passes. Zen 3, four runs | 1x16, 256 KiB; 1 MiB | 649; 5,020 | 622; 5,375 | No |
| [Eager messages up to 512 KiB](eager-long-halos.patch), with credit to match. Zen 3, four runs | 4x8, 256 KiB | 2,080 | 2,190 | No |
| Fragments of 244 KiB between nodes. Zen 3, four runs | 4x8, 256 KiB | 2,080 | 2,005 | No |
| `MPI_Irecv` prefetches the ring to its source for writing. Five runs | 1x16, 8 B | 3.03 | 3.07 | No |
| A waiter spins on its rings alone between passes | 1x16, 8 B | 3.15 | 2.95 to 3.12 | No. It lost 10% on Zen 3 |

Runs of the long halos differ by 20% or more, so their smaller gains are not proved. The patch's own test in the simulator never got a message to go eagerly, though real runs did.
Reading the clock at every 60th return, in place of every 15th, was in these builds. It was taken out, since it made calls without a pass starve a request for longer than a test allows.

## Eight bytes
We had expected a short path to halve the time. There is no task machinery on a message's path to go round, though. Callgrind counted 12,400 instructions an exchange, and counts about 8,900 now, which are spread thinly over
the recorder, the handles, the checks of arguments, the lock, two hash lookups, the frame's number, the match and the credit. A bare exchange takes 0.6 us, for two transfers of one line a message.
Prefetching either line gained nothing, so the rest is instructions. A second copy of the logic, without the recorder and the table of handles, was not built.

The four stalls were wide loads of what had just been stored in pieces: the event, the result, the pattern and the header. Each waits for all earlier stores, among them a message's to another core.

Other patterns on 1x8, before and after, in us:

| | 8 B | 512 B | 32 KiB | 1 MiB |
|---|--:|--:|--:|--:|
| Ping-pong, both ways | 1.32, 1.14 | 1.59, 1.53 | 9.5, 6.5 | 199, 162 |
| `MPI_Sendrecv` round a ring | 0.79, 0.67 | 0.95, 0.83 | 5.7, 5.7 | 285, 298 |
| A stream, for each message | 0.28, 0.22 | 0.34, 0.27 | 3.4, 2.4 | 121, 112 |

## What bounds long halos
| Passes over each byte | Shoal | The best peer |
|---|---|---|
| Within a node | The guard's sum, a copy in, a copy out that is fused with a sum | One copy by the kernel at 1 MiB |
| Between nodes | The guard's sum, the frame's sum, TCP's two copies, a copy for resending, the receiver's sum | TCP's two copies |

On Zen 3, the best bare exchange of 1 MiB that makes the guard's pass has about 0.9 of the speed of a single copy without it. Shoal is 25 to 45% slower than that bare one.
Between nodes, neither fewer frames nor dropping the rendezvous and its guard gained anything. We think that 32 ranks are bound by memory there, but have not shown it.

## Against the targets
None holds. These are speeds over the best of Open MPI, Intel MPI and MPICH, emulated on Zen 3: medians of three runs on 1x16, and one run of the others. MPICH on UCX was not run.
The build had 16 code generation units, and [one small change](uneven.md#few-neighbours-again) that was not kept. "Before" is from [an earlier set](bars.md), and such figures move by 0.1 between sets.

| Run | Target | Before | Geometric mean | Least, of which the target is 0.9 |
|---|--:|--:|--:|---|
| `halos`, 1x16 | 1.2 | 0.76 | 0.96 | 0.64 at 8 B, and 0.72 at 1 MiB. The sizes between have 1.02 to 1.26 |
| `halos`, 4x8 | 1.1 | 0.78 | 0.84 | 0.73 at 1 MiB |
| `uneven`, 6x4 | 1.2 | 0.81 | 0.86 | 0.57 with few neighbours |
| `uneven`, cyclic | 1.2 | 0.91 | 0.78 | 0.50 with few neighbours |

Nothing here changed the plans of an alltoallv. The old build also had 0.78 on the cyclic layout when it was run again, and 0.86 and 0.70 on the two sets of halos.
