# A transpose's large blocks, sent without a copy

**Problem.** Where the cores set the pace, a transpose only matched its peers, and a nonblocking one took 1.25 times as long as a blocking one.
It read its input twice: once for the [guard](cheap-guards.md), and once for a checked copy, which the kernel then copied again.

## What was built

On a fast link, an alltoall that packs nothing splices the input's pages to its sockets. A guarded frame takes its checksum from the guards, so the sender reads each byte once.

| Danger | Chosen | Rejected |
|---|---|---|
| The kernel reads the pages after the write has returned | A closing barrier, which the checker proves with the rest | Waiting for acknowledgements: a peer that has left the call sends them late. A receipt for each block: one more message for each pair |
| The program changes its buffer, and the frame fails its checksum for ever | The copy for the repair is summed. If it differs, the frame becomes one that fails only its communicator | A checked copy: that is the pass to be saved |
| `splice` raises SIGPIPE | It is blocked meanwhile, and taken if it came | |

## What it gains

Emulated with `testbed --tuned --direct` and 48 MiB a rank, in ms. One build ran with and without it, in turn.

| | Copied | Spliced |
|---|---|---|
| 4x8 on 32 quiet cores: blocking | 78, 84 | 55, 62 |
| Nonblocking | 98, 106 | 64, 68 |
| A leg of `forecast` | 276 | 253 |
| The p99 of its steps | 2.4 | 5.0 |
| 4x4 on 16 cores of a busy machine: blocking | 49, 44, 52 | 47, 48, 54 |
| Nonblocking | 55, 52, 63 | 52, 57, 59 |
| 4x8 and 2x16 on a disturbed host: blocking | 104; 85 | **160; 110** |
| 4x64 with 48 KiB a pair and naps of 2 ms | 415 | 408 |
| The same beside steps | 584 | 574 |

We nearly gave it up after the runs on 4x4. In their profile the receiver's copy, now from cold pages, and the pinning cost about what the sender saved.
It pays where memory is the limit, we suppose. No real card has been tried.

Alltoallv and libfabric still copy. On one node nothing has changed: on 1x16 the guard's pass is 13 ms, and a nonblocking call takes 37 ms against 24.

A further series was to settle it, and was void. The testbed pools all installed trees under one name, so each build needs a run of its own. Three of its five layouts also timed out, and the others took twice their usual time.
We could not tell a disturbed host from a slow build, so the change was held back.

## The series that settled it

Emulated on a quiet machine of 32 cores, in turns with the build without it. It won 6 comparisons of 6, and is in the library. These are the ranges, in ms.

| | Copied | Spliced | Release 0.1.0 |
|---|---|---|---|
| 4x8 direct: the transpose | 82 to 109 | 62 to 82 | |
| 8x4 direct: the transpose | 95 to 100 | 67 to 82 | |
| 4x8 direct: a leg of `forecast` | 285 to 302 | 275 to 284 | 314 to 333 |

## The staged route, and shared cores

Where each rank carries its own slabs, the staged route splices them too. On 4x64 with 48 KiB a pair, the cost model had charged the direct route for grants that it does not send, and chose the slower one.
Emulated, in ms; medians of three to five calls that took turns in one job.

| | Copied | Spliced | Beside steps, spliced | p99 of those steps |
|---|--:|--:|--:|--:|
| 4x4, staged by force (Open MPI: 43) | 68 | 61 | | |
| 4x64, staged (the first figure from another machine) | 317 | 278 | 421 | 10 |
| **4x64, direct** | 246 | 233 | 303 | 109 |
| With naps of 1.5 ms; of 4 ms | | 222; 215 | 301 | 82 |

The direct route on shared cores all but stops the steps, as the peers do. Longer naps were again left out: they cost the staged route a third.

## Against the roofline

Emulated on 8x4 with d0901e4a: 32 cores move 1.61 GB, of which 1.41 cross the network. Processor time is the call's time on every core, waiting included.
By [TCP's costs](transposes.md#the-roofline) on warm data the least would be about 0.5 s a GB. With 32 cores at work, memory does not keep up with that.

| Route | Copies of a byte that crosses | Checksums | ms | Processor seconds a GB | Before |
|---|---|--:|--:|--:|--:|
| Open MPI | 2, both the kernel's | 0 | 84 | 1.7 | 1.8 |
| Direct | 2: the kernel's to a warm buffer, and on to the output | 2 | 66 | 1.3 | 1.8 |
| Staged by force (one run) | 2: the kernel's to a slot, and unpacking | 2 | 106 | 2.1 | 2.6 |

| ms | Blocking | Nonblocking | Ratio; the aim is 1.2 |
|---|---|---|--:|
| 4x4, three runs | 45, 44, 43 | 51, 51, 49 | 1.14 |
| 4x8 | 65 | 74 | 1.14 |
| 2x16 | 53 | 61 | 1.15 |
| 1x24 | 31 | 47 | **1.5**: nothing can be read before the guard's pass has ended |

On 4x4 the staged route took 62.5, 58.9 and 58.9 ms, and the best peer, Open MPI, 47.3, 50.6 and 43.2. That is 0.80 of its speed, where the aim is 0.7.
