# What a message costs on libfabric

**Problem.** Over the `shm` provider, which stands in for a fast network, a message took 1.0 to 1.2 times MPICH's time at 8 B, 1.8 to 3.0 at 4 KiB, 3.0 to 4.3 at 64 KiB and 2.5 to 4.8 at 1 MiB. [fabric.py](../bench/fabric.py) repeats this.

## The limit

A C program of 40 lines passed messages between two cores by the bare provider of libfabric 2.6, with no MPI, checksum or repair. Times are half a round trip in us, from three runs. The machine is an AMD EPYC guest, and its two cores mostly did not share a cache.

| Message | Through a pool | The same with stores past the caches | From the caller's unchanged buffer |
|---|--:|--:|--:|
| 96 B, injected | 0.8 to 0.9 | | |
| 4,184 B in one send | 4.9 to 5.4 | 4.5 to 4.8 | |
| 4,184 B injected in two halves | 3.0 to 3.2 | | |
| 64 KiB in one send | 42 to 48 | 17 to 19 | 8.6 to 9.8 |
| 64 KiB in four | 36 to 43 | 22 to 24 | |
| 1 MiB in eight | 346 to 487 | 222 to 242 | 121 to 129 |

So the copies and checksums were not the cause, as we had guessed. A ping-pong that never changes its buffer moves no data between the cores: MPICH's receiver reads the sender's buffer from its own cache. Any copy at the sender makes the data new, and then each line has to cross.
With a message that is new, MPICH takes 44 us for 64 KiB, and 600 for 1 MiB. **No design that sends from a pool can come within 1.8 times of MPICH on the unchanged buffer here.** An adapter reads memory either way.

## Changes

| Change | By itself |
|---|---|
| Short messages are injected, 32 at most before the peer confirms one | Not timed alone. It saves a completion |
| A write just over the provider's limit for that goes in two halves | 4,184 B: 5.2 to 3.1 us, on the bare provider |
| Long messages are stored past the caches | Above. **Where the two cores do share a cache it loses:** 64 KiB took 23 us before, and 26 to 42 now. An adapter shares none |
| A waiter spins for 256 passes, and not 32, where a poll makes no system call | With the next three: 4 KiB from 2.8 to 1.1 times MPICH's time, on different placements |
| A list in place of a hash set of active streams, and one reading of the clock a pass | The set took 150 of the 3,800 instructions of a round trip, and the clock 11% of a waiter's time |
| A posted receive is copied and summed in one pass | One pass of two |
| A frame that finds the pool full stays in its sender's memory | One copy of two, for all but the first 384 KiB of a message |
| No frame is held for a batch, whose alarm costs as much as fifty sends | Each of a stream of 8 B: 1.4 to 0.7 us |
| On `ofi_rxm`, a write goes at once as several packets | On `net;ofi_rxm`, one run: 384 B from 31 to 17 us, and 1 KiB from 37 to 20. But 4 KiB went from 39 to 82, since each packet is a system call, so there it is four packets. **The ten of `verbs` are an estimate** |

## Beside MPICH

Emulated, with libfabric 2.6 and MPICH 5.0.2 in turn, five runs each, in us. Shoal was built as a release but with 16 code units. The machine's other half was overloaded, and the host moves the cores between runs.

| | Shoal | MPICH | Ratio of medians | In two other sets of three | Aim |
|---|---|---|--:|--:|--:|
| 8 B | 1.62 1.71 1.52 1.51 1.52 | 1.36 1.78 1.59 1.86 1.38 | 0.96 | 0.91, 1.24 | 1.05 |
| 4 KiB | 3.0 3.2 4.2 4.9 4.2 | 1.9 4.0 3.8 4.3 2.4 | 1.11 | 1.07, 1.64 | 1.1 |
| 64 KiB | 42 39 28 31 26 | 7.8 8.9 9.2 9.6 9.4 | **3.4** | 3.7, 4.1 | 1.3 |
| 1 MiB | 305 602 256 279 245 | 88 98 88 92 102 | **3.0** | 3.3, 3.4 | 1.5 |
| 64 KiB, new each time | 31 41 28 31 27 | 15 44 43 44 17 | 0.72 | 0.65, 0.85 | |
| 1 MiB, new each time | 300 472 278 279 246 | 121 551 565 658 154 | 0.51 | 0.59, 0.68 | |
| Each of a stream of 8 B | 0.83 0.72 0.65 0.92 0.62 | 0.34 0.40 0.37 0.43 0.43 | 1.8 | 1.7, 3.2 | |
| Allreduce, 4x4 | 4.0 4.0 4.0 3.7 5.8 | 6.5 6.9 7.0 6.0 7.7 | **0.58** | 0.52, 0.60 | 0.5 |
| Transpose of 1,536 B a pair, 4x4 | 84 58 53 80 92 | 48 48 48 49 49 | 1.7 | 1.8, 1.9 | |
| Of 2 MiB a pair, in ms | 27 32 31 34 23 | 24 25 28 26 21 | 1.2 | 1.4, 1.8 | 0.77 |

The low figures of MPICH's with new data are runs in which the cores shared a cache. At 1 MiB Shoal is within a fifth of the limit for a pool. The allreduce already takes one hop, and the rest is two signals between cores.

## Not built

- **The pool's slot as the copy for sending again, and one pass at the sender.** An eager frame is still summed into a warm buffer, stored in the pool, and copied for the outbox after it has left. The checksum goes first on the wire, so one pass would hold back a frame's first message until its last was stored. And an acknowledgement may take a second, for which a slot would be held. At 64 KiB all checksums and cached copies together were 7% of a profile.
- **No socket for a healthy peer.** The socket is what wakes a computing peer to answer a query, and what tells a pause from a broken path. Dialling it only on a stall would dial every peer in every long phase of computing. It needs the queries on UDP first.
- **Slabs from ring to ring** by RDMA writes.
