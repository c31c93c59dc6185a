# A short path for small blocking collectives

**Problem.** An 8-byte allreduce took twice a bare prototype's time between nodes, and on shared cores twice Intel MPI's.
Lone small calls on one node lost to MPICH.

All times are in us, and **emulated** on the testbed. "32 cores" is a machine that ran nothing else, and "16 cores" is half of a busy one. Both have
hosts with other tenants, and drift by a third within minutes. "Before" is a release build of 873ffc2. The other builds have 16 units of code generation, and so less inlining.

## The caches are cold

| A barrier on 1x16, the slowest rank's time | Back to back | After 50 us | After 500 us | After 2 ms |
|---|--:|--:|--:|--:|
| Bare counters | 3.0 | 1.4 | 1.8 | 3.0 |
| Before | 1.4 | 2.5 | 6.3 | 27.5 |
| MPICH | 2.7 | 3.5 | 6.3 | 23.3 |

The ranks only read the clock in the pause, so we take it that other tenants emptied the caches. A model's own computing does the same, and so do seven other ranks on the core.
Merely prefetching the 394 lines of code on 51 pages that a call and its housekeeping ran took 5 us. So a call costs what it touches, and counts of instructions in a loop hide that.

## What each change gained

On 16 cores, two alternating runs each. Steps are medians of batches of 20.

| | A step on 4x4, over a bare one in the same job | A step on 1x16 | A barrier on 1x16, after 2 ms | A step on 2x64 |
|---|---|---|---|---|
| 873ffc2, built like the others | 8.5, 7.0 | 1.6, 1.5 | 27, 28 | 486, 571 |
| The short path, housekeeping each 17 ms, one futex for each poll group | 5.3, 3.4 | 1.4, 1.2 | 16, 13 | 255, 263 |
| The same build, later | 5.9, 3.8 | 1.4, 1.2 | 14, 13 | 262, 235 |
| And the four changes below | 2.1, 2.9 | 1.5, 1.0 | 12, 8 | 230, 325 |

- A UDP socket that is being polled leaves the epoll set. On bare sockets that saved 1.3 to 3.3 us a step.
- Each connection keeps its peer's address, a leader writes its polled line once a round, and the linker puts the path's functions side by side. **These three were not timed by themselves.**

| Other calls on 1x16, after 2 ms | Without | With |
|---|---|---|
| An all-to-all of 8 bytes as one strand | 31, 30 | 15, 11 |
| A sum of 8 KiB as one strand, in which each rank reduces a share | 51, 47 | 28, 20 |
| A broadcast of 8 MiB stored round the cache | 3,604, 4,734 | 2,930, 2,760 |
| A sum of 8 MiB stored so: no clear gain | 8,135, 9,887 | 9,738, 7,758 |

The short path is a second executor, for eight kinds of step. Driving the first one from a tight loop would have been less code, but its steps are spread over several pages, with their guards and pacing.
To keep one place for errors, the short path hands over at anything unusual. A process with another collective pending does not use it, so **steps beside a transpose gain nothing.**

## Shared cores

On 4x64 and 32 cores, all of the above gained nothing: 554 and 817, against 580. So we tried more, with switches in one build, on 16 cores:

| Who polls for a core's eight ranks | 4x32 | 2x64 |
|---|---|---|
| The first to wait | 502, 401 | 281, 240 |
| The same, and leaders never yield | 864, 411 | 289, 313 |
| The same, under `SCHED_BATCH` | 481, 506 | 389, 1,364 |
| The same, and each moves back to its group's core every 16 calls | 350, 266 | 300, 281 |
| The last to arrive | 220, 318 | 262, 328 |
| The last, and all are bound for good | 210, 133 | 414, 207 |
| **The last, and each moves back** | **146, 153** | **138, 130** |

A bare barrier with the last row's rules took 100 to 160, as did one whose processes share a session and just yield. Ranks move back only if they make 12 calls within 17 ms, and are never left bound.

## What did not help

| Tried | Result |
|---|---|
| Prefetching the path's code at the start of a call | 34 and 33, against 39 and 28 |
| Yielding in place of poll groups, on Linux 7.3 under Hydra | 1,931 and 2,144 on 2x64, against 675 and 519 |
| Bare: pairing leaders by distance, or by exclusive or | Within 0.4 us on 4x8 and 8x4 |
| Bare: the socket's filter, a second socket for sending, yields, pauses | Each within 1.4 us, either way |
| Bare: connected sockets | 1 us less on 4x8 and 2 on 8x4. Not taken, since [they cost descriptors](datagrams.md#what-went-wrong) |
| Forcing seven other algorithms on each sweep of 6x4 | None won a row by more than the noise |

## Where it stands

`tidal`'s mean step in three alternating runs. The speed is the ratio of the medians. Only one peer ran on each layout: the best of earlier runs, or on 4x8 one within a tenth of it. The host was busy.

| | Shoal | Peer | Speed | Before | Target |
|---|---|---|--:|--:|--:|
| 1x24 | 1.53, 1.54, 1.63 | Intel: 3.2, 4.3, 4.3 | **2.8** | 1.64 | 1.7 |
| 2x16 direct | 19.1, 20.6, 31.3 | Intel: 25.4, 29.9, 48.1 | **1.45** | 1.09 | 1.4 |
| 4x8 direct | 19.7, 21.8, 44.5 | Intel: 46.1, 57.2, 127 | **2.6** | 1.88 | 2.5 |
| 8x4 direct | 42.5, 43.7, 102 | MPICH: 73.5, 75.3, 76.1 | 1.7 | 1.49 | 2.5 |
| 8x3 | 104, 106, 151 | Intel: 120, 131, 299 | **1.23** | 1.08 | 1.1 |
| 2x64 direct, on 16 cores | 109, 115, 150 | Intel: 220, 223, 242 | 1.9 | 0.51 | |
| 4x64 direct | 763, 3,080, 6,841 | Intel: 603, 1,672, 2,386 | 0.54 | 0.53 | 1.1 |

- Two earlier runs gave 2.2 on 1x24, 1.40 on 2x16, 2.3 on 4x8 and 1.06 on 8x3. So the last three lie at their targets, and one run may miss.
- **4x64 has no clean measurement.** In that spell Intel MPI took two to seven times as long as usual, and 873ffc2 took 1,928 to 3,004. A second series of four libraries ran out of time with no output, and we do not know why. Ten later runs on 16 busy cores each ended within 4 s, with steps of 323 to 656.
- **8x4 is out of reach.** The target is 30 us, and bare sockets take 26.5, since a leader makes two sends of about 10 us in a row. The library adds about 6 us for each, and we found no one cause of that.

| `sweep` | Geometric mean (target 1.5) | Before | Least row (target 0.9) |
|---|--:|--:|---|
| 1x24, two runs | **1.75** | 1.18 | **0.94**: all-to-all, 256 KiB |
| 6x4, one run | 1.46 | 1.44 | 0.90: reduce, 8 MiB |
| 6x4 direct, one run | 1.19 | 1.09 | 0.73: reduce, 8 KiB |

On 6x4 direct, a lone bare exchange takes 43 us of our 72. A peer's broadcast or reduce needs 5 packets, and ours 30, because no rank may finish before all have started.
The long rows were not worked on, and lie at 0.8 to 2.
