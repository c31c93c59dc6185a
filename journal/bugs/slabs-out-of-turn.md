# A transpose keeps copies of the slabs that arrive out of turn

This is open, and a [known issue](../../docs/known-issues.md). No answer is wrong, and the memory is given back when the call returns.

**How it showed.** The worst rank's peak of private memory in two transposes of 48 MiB, in MiB, against a budget of 4. It was measured on eight cores of a busy machine, in two runs each unless a range is given.
The nodes were joined by TCP over loopback. Their links had no conditions, so the emulator held no frames.

| | Now | At 6873b5f |
|---|--:|--:|
| `streamed`, 8x1 | 2.7 and 27 | 21 and 33 |
| `streamed`, 24x1 | 29 and 36 | |
| `streamed`, 3x4 | 2.4 and 13 | |
| `streamed`, 4x16 | 5.3 and 5.8 | 4.7 and 5.3 |
| `streamed`, 2x32 | 3.9 and 4.0 | 4.2 and 4.5 |
| No algorithm forced, 8x1 | 1.6 to 3.2 in eight runs, and 25 and 32 in two | 2.4 to 5.0 in ten runs |
| No algorithm forced, 24x1 | 2.8 to 33 in four runs | 3.4 to 5.3 in four runs |
| No algorithm forced, 4x16 and 2x32 | 3.1 to 3.4 | |

The choice follows the links as they are measured at start-up, and was not recorded. The high peaks came while the machine was busiest. At 100 Gbit/s the cost model takes `flat` for 8x1, and `streamed` for 1024x1.
On an otherwise idle machine, with no algorithm forced, neither build had a high peak. In six runs each, 8x1 had 1.5 to 1.8 MiB now and 2.5 to 3.9 before, and 24x1 had 3.0 to 4.9 now and 2.6 to 4.8 before.
One run on 4x64 had 4.3 now and 4.1 before. Those figures include the frames that are kept to be sent again.

Other long calls have such peaks too. On nodes of two ranks and one, an allgather of 48 MiB had up to 26 MiB and a sum up to 14, in 40 runs on a busy machine. Those were not traced with a profiler.

**Cause.** A rank listens for one slab of a stream at a time, but grants up to eight windows of 4 MiB ahead. Each slab that overtakes a late one is copied to private memory until its turn.
On 8x1, heaptrack found 25 MB of such copies in a rank, and 3 MB of frames that were kept to be sent again. [The table](../../docs/capacity.md#memory) counts those frames apart from the budget, but not the copies.

The grants are a whole node's, and its leaders share them. So by calculation a rank of the main job, where 56 lead, holds a slab or two of under 1 MiB.

**Tried.** With one window in place of eight, the test still found 5.4 MiB (simulated). And the deeper queue is what keeps a link busy while a sender is held up.
A mend would listen for every slab as it is granted, so that it lands in its berth. But the executor opens adjacent receives together and passes them together, so that needs a new kind of step. It was not written.

**Test.** `it_does_so_though_one_link_is_held_up`, in [budget.rs](../../crates/sim/tests/budget.rs), is expected to fail. It finds 8.1 MiB, which is all that the pool of buffers keeps, against 0.5 MiB if no link is held up (simulated).
