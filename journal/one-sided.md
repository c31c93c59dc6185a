# One-sided calls: commands go as frames, and all answers as messages

OpenCoarrays passed 1 of its tests, and XIOS3 stopped at `MPI_Win_allocate`. [The protocol](../docs/design/windows.md) has a page of its own.

## Choices that were reasoned, not built twice

| Question | Chosen | Rejected |
|---|---|---|
| How results return | As ordinary messages. Stall queries, credit, single copy and the ending of requests then apply unchanged | Reply frames, which would need a second copy of each of those |
| What a failure does | It ends all of the window's messages, as a revocation would | Failing only the lost peer. A program cannot revoke a window, so `MPI_Win_wait` would hang on a rank that had gone to recover |
| Accumulates in shared memory | A compare-and-swap for each word | A mutex for each part. A paused holder would block the target's engine |
| Locks on other nodes | The target tries the [same words](shared-windows.md) that neighbours use, and names the holder | A queue at the target. It is fairer, but the waiter would not know whom to watch |
| `MPI_Win_lock_all` | Far locks are taken at the first access | Taking all: a billion round trips among 32,768 ranks |
| Puts to a neighbour's own memory | Through its engine | `process_vm_writev`. A paused origin could write after `MPI_Win_free` |

## What each change gained (measured)

Microseconds for a call and its flush, from `bench/one_sided.c`. Single runs on reserved cores of a busy machine.

| Change | Case | Before | After |
|---|---|---|---|
| A flush reads two flags and skips the engine, and the latest epoch is known without a mutex | Put of 8 bytes, allocated, one node | 0.21 | 0.05 |
| The same, with a path for one word | Fetch-and-op, likewise | 0.35 | 0.13 |
| The origin reads a neighbour by single copy | Get of 4 MiB, created | 461 | 351 |
| | Get of 8 bytes, created | 0.9 | **3.0** |
| The service thread takes over in 0.5 ms, not 2, while a window is served | Slowest get from a target that has just begun to compute | 1,571 | 489 |

The system call cost three round trips, so gets under 16 KiB went back to commands.

## Against the peers (measured; two nodes are emulated)

Medians of three on a quiet machine, with direct links and bound ranks. Each cell has Shoal's microseconds, and then those of the best of MPICH, Open MPI and Intel MPI.

| Call | One node, allocated | One node, created | Two nodes, allocated |
|---|---|---|---|
| Put, 8 bytes | 0.037, 0.023 | 0.89, 0.33 | 28, 8.6 |
| Get, 8 bytes | 0.055, 0.024 | 0.74, 0.35 | 27, 18 |
| Fetch-and-op | 0.060, 0.026 | 0.84, 0.40 | 27, 17 |
| Put, 128 KiB | 2.9, 3.0 | 23, 14 | 127, 51 |
| Put, 4 MiB | 165, 151 | 686, 403 | 2,476, 650 |
| Get, 4 MiB | 153, 151 | 405, 384 | 1,695, 826 |
| 64 puts of 8 bytes, one flush | 1.6, 1.2 | 9.9, 10.2 | 41, 498 |
| Slowest get while the target computes for 3 ms | 4.7, 2.8 | 502, 3,003 | 492, 3,042 |

**The aim of being level with the best peer is missed** for single short calls everywhere, and for long ones between nodes.

- A short call between nodes takes as long as Shoal's own ping-pong does there and back, so the gap is the transport's. MPICH's put of 8 bytes takes half of its own get.
- Long calls are long messages, and a put also has a guard on its buffer. Their shares were not measured.
- In shared memory the gap is 15 to 35 ns. It was not profiled further.

### A second run, at 873ffc2

The same method on another quiet machine. Most calls were slower there, for the peers too.

| Call | One node, allocated | One node, created | Two nodes, allocated |
|---|---|---|---|
| Put, 8 bytes | 0.067, 0.023 | 2.1, 1.1 | 32, 12 |
| Get, 8 bytes | 0.072, 0.024 | 1.5, 1.1 | 32, 24 |
| Fetch-and-op | 0.10, 0.037 | 2.4, 0.53 | 36, 22 |
| Put, 128 KiB | 3.5, 3.2 | 28, 18 | 119, 79 |
| Put, 4 MiB | 135, 137 | 608, 521 | 2,356, 1,789 |
| Get, 4 MiB | 127, 131 | 552, 262 | 2,008, 1,375 |
| 64 puts of 8 bytes, one flush | 2.3, 2.3 | 17, 13 | 53, 636 |
| Slowest get while the target computes for 3 ms | 26, 14 | 504, 3,012 | 484, 3,073 |

A profile of the short put in an allocated window, on a busy machine, showed no single cause. The flush's memory fence has 16% of the samples, and no other instruction over 4%.
The rest is spread over the code of the two calls. Nothing was changed. The created window and the calls between nodes were not profiled.

### A third run: datagrams, and a short way through shared memory

Two causes were found by profiling, and each change reaches only its own column.

- Between nodes a command went by TCP, though its reply came as a datagram. A batch that will be answered may now be a datagram too.
- In shared memory, 41% of a put's own samples were on two loads from the stack, one of a datatype that had been stored in other pieces. An access of one basic type now takes a short way, and leaves all mistakes to the general one.

Each cell has the microseconds before, now, and of the best peer: medians of three on a quiet machine. "Now" also has other work on messages, up to 72ed1a6e.

| Call | One node, allocated | One node, created | Two nodes, allocated |
|---|---|---|---|
| Put, 8 bytes | 0.039, **0.028**, 0.023 | 1.22, **1.09**, 0.36 | 40, **20**, 9.7 |
| Get, 8 bytes | 0.051, **0.028**, 0.024 | 0.74, **0.71**, 0.43 | 33, **20**, 21 |
| Fetch-and-op | 0.059, **0.054**, 0.026 | 0.95, **1.23**, 0.48 | 34, **21**, 20 |
| Put, 4 KiB | 0.087, **0.091**, 0.086 | 1.38, **1.35**, 0.78 | 35, **33**, 22 |
| Put, 128 KiB | 2.9, **2.9**, 3.0 | 16, **18**, 14 | 126, **88**, 64 |
| Put, 4 MiB | 186, **129**, 125 | 476, **460**, 429 | 2,363, **1,949**, 1,208 |
| Get, 4 MiB | 138, **128**, 123 | 395, **385**, 296 | 2,461, **1,860**, 1,153 |
| 64 puts of 8 bytes, one flush | 1.8, **1.0**, 1.2 | 10, **11**, 13 | 43, **36**, 559 |
| Slowest get while the target computes for 3 ms | 5.3, **3.6**, 3.5 | 504, **504**, 3,006 | 491, **488**, 3,044 |

Short gets and fetch-and-op between nodes are now level. **The rest still misses, by up to 3 times.** The long calls' gains are noise: in a created window on two nodes they took 119, 2,257 and 2,244 us.

- A short put between nodes is one round trip, as it is for Intel MPI and Open MPI. MPICH's takes half of one, so its flush cannot be waiting for the target.
- A created window on one node pays for a request, a task and a matched reply. The profile is spread over those.
- A long call between nodes is bound by the sender's core. Its largest items are the guard and checksum of a put, and the copies of a get.
- The memory fence has 59% of a flush. Skipping it unless a put came before would need a flag for each thread, and was not tried.

## Other people's tests

`make rma-tests` passed from a clean tree at e2b8fdd, in 46 minutes on a very busy machine: 388 runs of MPICH's tests, and 84 tests of OpenCoarrays.
[excused.txt](../tests/upstream/excused.txt) lists the six and the two that are left out.

## What the tests found

- A rank in `MPI_Win_free` still serves, so it never said that it had left, and `MPI_Win_start` waited for its post until the deadline. Hence the frame `Freeing`.
- The first test of a computing target let the service thread take over before it timed anything, and passed. Gets made right after a barrier all took over 1 ms.
  The test now times both. It needs a free core, so it runs alone. On 16 idle cores, 77 to 100 of 100 gets were quick, at 873ffc2 and after the later changes to waiting alike.
  Beside 24 spinning processes, both builds failed all three runs on one node, with 9 to 68.
- A long get beside the target's own stores, which MPI allows, failed after 7.7 s as "keeps arriving damaged": the checksum and the send read the window at different times.
  Each frame is now sent from a copy, and no put is read from a socket straight into a window. Copying whole gets, as short ones were, would have let each origin pin a megabyte at its target.
- A rank in its exit handlers served gets from memory that they had reused. Moving windows onto copies, as requests are, would hide puts from a handler that reads its window. So such an access fails.
  At first an exit with status 0 was served again once a handler had called MPI, for the sake of destructors that free a window. But a handler may free the memory before or after that call,
  and three of three such handlers gave a get reused bytes. The exception is gone, and its test now demands the error.
- Nothing could end a wait in a window for a rank that had gone to recover. Revoking a communicator now revokes its windows and files. The resilient loop had always revoked both.
- OpenCoarrays reads the buffer of one get before it unlocks. Making short gets block would hide that, at a round trip for each get, so its test is [left out](../tests/upstream/excused.txt).
