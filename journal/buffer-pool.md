# One pool of buffers for a node

**The problem.** Rings and [swap buffers](swap-buffers.md) were divided among all pairs of a node. At 16 ranks a frame held 64 KiB, and at 64 ranks only 4 KiB, with swap buffers of 2 KiB.
A longer halo took a rendezvous, a guard and `process_vm_readv`, and had 0.24 to 0.29 of the best peer's speed. But four neighbours need 512 KiB a rank, of the 1.8 MiB that a rank's share of the budget allows.

Times are measured, in us, on 16 virtual cores of Zen 5 whose other 16 were overloaded. Runs differed by up to two times. So each run also timed a bare exchange through swap buffers, with no MPI, in turn with the library's.
A figure such as x1.40 is the median of the library's time over the bare one.

## Options
| Option | Why not, or why |
|---|---|
| Each sender has an arena, and gets its buffers back | A line then crosses twice for each use. That was 11.3 us against 8.4 at 4 KiB |
| A fixed part of the pool for each size | At 192 ranks a rank would have under three buffers of any one size |
| A stack of free buffers for the node | Every one-way stream would write one line, twice for each frame |
| Taking buffers back from the dead | A process that has ended may still have a thread, and one that is paused comes back |
| Waiting for a buffer when there is none | A few paused receivers could stop everybody |
| **A bitmap of slabs, buffers that change owners, and pieces through the ring if there is none** | Chosen, and the only one built |

- Only its owner frees a buffer, so nothing can be corrupted. A process keeps at most four fifths of its share, and the frames in one ring hold at most 512 KiB.
  That second bound needs no counter: a pooled frame's record skips a proportional part of its ring.
- What a dead process held is lost for the rest of the job. When all is lost, frames of any size still arrive, in pieces of 2 KiB on a dense node.
- A buffer goes back to the peer that it came from. Otherwise each process would in time map, and fault on, every buffer of the node. That was reasoned, not measured.
- A short payload takes a buffer only if it answers one from that peer. So a one-way stream of them stays in its ring.
- The rings have 50 MiB where they had 100, and the pool has the rest of 108 MiB: 60 at 64 ranks and 63 at 192.
- *Trades*, which lent a short message that did not fit a frame, are deleted. So is the wait of 0.2 s that they could cost.

## Buffers must not touch
The first build was slower on 16 ranks than the swap buffers had been. An earlier build, whose code was not kept, had shown the same and never found why.
The old buffers lay 64 KiB apart, and the pool packed them. A processor fetches beyond the end of a copy, and so took the next buffer's lines from the pair that was using it. The bare exchange showed it, with only the addresses changed:

| The unchanged library's time over the bare one. Less means a slower bare exchange | 512 B | 4 KiB | 32 KiB |
|---|--:|--:|--:|
| Far apart | 2.30 | 1.37 | 1.09 |
| Packed | 2.19 | **0.98** | **0.99** |
| A gap of 1 KiB | 2.24 | 1.14 | 1.03 |
| A gap of 4 KiB | 2.24 | 1.31 | 1.09 |

| Halo on 1x16 | 512 B | 4 KiB | 32 KiB |
|---|--:|--:|--:|
| Swap buffers | x2.27 | x1.40 | x1.08 |
| The pool, packed | x2.49 | x1.56 | x1.20 |
| With the [shorter path](request-path.md) | x2.34 | x1.49 | x1.17 |
| With gaps of 4 KiB too, in a later set where swap buffers had 2.17, 1.40 and 1.10 | x2.19 | x1.32 | x1.09 |

## One-way streams
One message of a window, between two ranks of a node whose others sleep. Medians of seven runs.

| Ranks on the node | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB | 2 MiB |
|---|--:|--:|--:|--:|--:|--:|
| 16, before | 0.23 | 0.41 | 0.74 | 5.6 | 39 | 313 |
| 16, now | 0.22 | 0.55 | 0.75 | 4.1 | 40 | 287 |
| 64, before | 0.24 | 0.59 | 2.28 | 14.7 | 31 | 268 |
| 64, now | 0.20 | 0.43 | 0.84 | 4.1 | 37 | 292 |
| 64, if a buffer from the pool is always written through the cache | 0.24 | 0.63 | 2.47 | 13.2 | 153 | 1,127 |

So a cold buffer is written as a ring is, round the cache if that is faster. Long messages at 64 ranks lose a tenth or more, since they now take fragments as they do at 16, and not a single copy.

## What gained nothing
| Tried | Result |
|---|---|
| Two or six fragments on their way, in place of three | Two: x1.57 against x1.66 at 256 KiB, and streams up to 30% slower. Six: no change |
| Fragments of 28 or 64 KiB | x1.58 and x1.54 at 256 KiB, but no gain at 1 MiB |
| Copying a fragment, and only then summing it | x1.69 against x1.67 |
| Prefetching a pooled payload, for reading or for writing | Within the noise |
| Loops of 64-byte moves in place of `memmove`, with prefetches on either side | Within 8%. Uncached stores lost 50% |
| `rep movsb` at all sizes | 14% at 8 KiB and 4% above, in six runs. Not kept, since it lost or tied on Zen 3 |

## What stands in the way
At 32 KiB the library is within 9% of the bare exchange, and `memmove` between cores is 42% of all samples. No design with two copies can gain much more.
At 256 KiB and 1 MiB it takes 1.6 and 1.3 times as long as the bare one, which is 3 to 6% more than with swap buffers. The guard's sum is 6% of the samples, the copy out with its sum 25%, and the copy in 21%.
Sending all of a long message inside `MPI_Isend` would spare the guard, but [lost](swap-buffers.md#the-roofline) in the bare exchange, and was not built.

## Against the targets
None holds. These are speeds over the best peer's, measured with the testbed on 32 quiet virtual cores: three sets, each a median of three runs. MPICH on UCX was not run.
The peers' own times were up to twice those of earlier days, so the host was not idle.

| Run | Target | Before, on another day | The three sets |
|---|--:|--:|---|
| 16 active ranks of 64: least of 8, 32 and 64 KiB | 1.1 | 0.24 to 0.29 | 0.91, 1.04, 0.93 |
| The same, geometric mean | | | 0.95, 1.09, 0.99 |
| 1x16, geometric mean | 1.5 | | 1.03, 0.99, 0.93 |
| 1x16, 8 B | 1.0 | 0.7 | 0.89, 0.76, 0.67 |
| 1x16, 512 B to 256 KiB | 1.0 | | 1.04 to 1.31 |
| 1x16, 1 MiB | 1.0 | 0.71 | 0.68, 0.79, 0.68 |

Halos were not timed on a node of 192. There only a test shows that four neighbours of 64 KiB keep their buffers.
