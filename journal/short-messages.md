# Short messages inside a node

**The problem.** A stream of 8-byte messages was at 0.39 of the best peer, and a short halo on 1x16 at 0.46. The
profile by function was flat, and we had concluded that nothing was left to remove. By instruction it was not. About 40%
of the samples followed an atomic operation or a fence. Most of the other hot ones followed a 16-byte load of what had
just been stored in narrower pieces, which the processor cannot forward: arguments and records were being copied from
frame to frame.

## Options
Measured on two fixed cores of a busy virtual machine, ns. Runs fall into a fast and a slow mode, up to 1.7 times apart,
and these are from the fast one. Each row includes those above it.

| | Latency, 8 B | Stream, 8 B | Latency, 256 B | Stream, 256 B |
|---|---|---|---|---|
| before | 383 | 281 | 464 | 315 |
| biased locks, one fence for many frames, rings without a reference count | 377 | 244 | 445 | 257 |
| closures inlined too | 429 | 222 | 460 | 231 |
| `panic = "abort"` | 342 | 176 | 408 | 186 |
| no padding in `Region`; no record of a message that leaves or matches at once | 316 | 153 | 371 | 154 |

**Biased locks.** The runtime's lock and the table of requests cost six atomic operations a request, or more. Leaving
them out below `MPI_THREAD_MULTIPLE` would not do, since the service thread is always there. So the thread that
initialised MPI takes [them](../crates/os/src/biased.rs) with plain stores, and any other pays for a `membarrier`. That
ends the bias until the favourite has had 256 turns in a row, so threads that alternate use a plain mutex. A job with
more ranks than cores does not bias the runtime's lock; that is a precaution, and was not measured.

**The fence.** A sender must fence between writing a frame and looking whether the receiver sleeps, and the fence waits
for the frame's cache line. Now it looks at once without one, which finds any receiver that was asleep already, and
looks again behind one fence at the start of its next pass. If the caller leaves to compute, that pass is the service
thread's. So a receiver that falls asleep in just that instant is woken late, by about 100 ms at worst, but it is
woken. A `membarrier` on the sleeper's side would have interrupted every rank of the node at each sleep.

**Unwinding.** Inlining alone moved the stalls about without removing them. Whatever has a destructor must have an
address on the path that a panic takes, and so lives in memory on the usual path too. A panic in the C library always
ended the process; a hook now does that, with the same status. Programs in Rust choose their own profile, and may
still unwind.

## What failed
Prefetching the line that a frame is about to be written to, and the place of the next stamp, changed the halo by less
than its noise: 3.2 to 4.7 us without, 3.4 to 4.1 with. So did leaving out `cldemote` or the claim of the next lines.
Keeping an `MPI_Isend`'s arguments out of the path that runs out of handles removed one stall, and gained nothing that
we could measure.

## Against the peers
Measured on the quiet machine with the testbed, medians of three alternating runs, us. Misses are in bold.

| Ping-pong, 1x2 | Latency | Open MPI | Intel MPI | Ratio | Stream | Open MPI | Intel MPI | Ratio |
|---|---|---|---|---|---|---|---|---|
| 8 B | 0.293 | 0.344 | 0.643 | 1.17 | 0.144 | 0.089 | 0.265 | **0.62** |
| 256 B | 0.385 | 0.528 | 0.416 | 1.08 | 0.181 | 0.571 | 0.289 | 1.60 |
| 4 KiB | 1.10 | 1.77 | 1.19 | 1.08 | 0.390 | 1.23 | 0.853 | 2.19 |
| 32 KiB | 6.27 | 6.13 | 4.79 | **0.76** | 3.67 | 5.15 | 4.15 | 1.13 |
| 256 KiB | 33.6 | 65.0 | 36.4 | 1.08 | 25.8 | 44.5 | 26.7 | 1.03 |
| 1 MiB | 102 | 179 | 110 | 1.07 | 98.9 | 135 | 107 | 1.08 |

| Halo, 1x16 | Shoal | Open MPI | Intel MPI | Ratio |
|---|---|---|---|---|
| 8 B | 4.04 | 2.40 | 6.05 | **0.59** |
| 256 B | 4.66 | 3.37 | 3.92 | **0.72** |
| 4 KiB | 10.7 | 19.4 | 22.7 | 1.82 |
| 32 KiB | 63.6 | 60.3 | 56.8 | **0.89** |
| 256 KiB | 356 | 264 | 370 | **0.74** |
| 1 MiB | 1,047 | 997 | 1,745 | 0.95 |

In one earlier turn Intel MPI was faster than in these: 0.317 us for the latency of 256 B, and 2.57 and 33.5 for the
halos of 256 B and 32 KiB. MPICH was not run.

## What was left
The stream of 8 bytes was bound by instructions, the short halo had a long tail, and 32 KiB travelled as one frame.
[Halos](halos.md) takes these up, and [point to point](point-to-point.md#against-the-best-peer) has the latest figures.

## A second reading of the biased lock and the late fence
- A seccomp filter that allowed `membarrier`'s registration but not its use, or that came after `MPI_Init`, made the
  thread that ends a bias retry for ever. The first kind now means no bias. The second [ends it for good,
  after a pause](bugs/sandbox.md). `tests/programs/panic.c` has both.
- A process that ended had no next pass, so a receiver that was just falling asleep waited for its own timer. Closing
  the fabric now fences. Found by reading, and not reproduced.
- On a weakly ordered processor a waker could see the sleeper's flag but not yet that it naps, and ring the doorbell
  in vain, at a cost of one nap. The flag is now a release and an acquire. Also by reading: aarch64 passes
  `cargo check`, but has never been run.
