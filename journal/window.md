# The bulk window against the step's tail

**Problem.** Whatever bulk data is on its way to a node beyond one bandwidth-delay product stands in the switch's
queue, and every step waits behind it. But a short queue runs dry whenever a sender is held up.

Emulated on the testbed: 8x3, 50 us, 2,500 Mbit/s, 48 MiB a rank. One run each on a quiet machine. The link allows
0.423 s, and one bandwidth-delay product is 40 KB.

| Window, slab (KB) | Transpose alone, s | Step during one: mean, p99 (us) | That transpose, s |
|---|---|---|---|
| 160, 32 | 0.461 | 365, 912 | 0.467 |
| 200, 32 | 0.459 | 435, 2,004 | 0.474 |
| 200, 50 | 0.454 | 431, 1,209 | 0.469 |
| 200, 64 | 0.506 | 460, 1,270 | 0.530 |
| 260, 64 | 0.477 | 516, 1,572 | 0.479 |
| 400, 64 | 0.469 | 697, 2,325 | 0.468 |
| 800, 64 | 0.433 | 1,017, 6,471 | 0.456 |
| 800, 128 | 0.462 | 1,138, 3,129 | 0.473 |

No one window gives both the step and a transpose level with Intel MPI's 0.448 s. A window of three slabs is poor at
any size, so it is cut into five.

**Two windows.** When to grant is the receiver's business alone, so ranks need not agree on it. A grant now has two
conditions: a wide window that always holds, and a narrow one, the `Pace` step, which a rank passes if it blocks on this
very call and has started nothing since, or [computes at length](waiting.md#without-privilege). With 6 products and 48: **0.432 to 0.437 s alone, and steps of 480 us** with a
p99 of 1.2 to 1.6 ms. It also took a 256 KiB allreduce on 6x4 from 2,419 us to 1,560.

**A wrong guess:** that wider is better for any blocking call. In a pipeline to or from a root, data that has only set
out then queues ahead of data that is being passed on. For 8 MiB on 6x4, in ms:

| Windows of the first and the second stream | Broadcast | Reduce | Allreduce |
|---|---|---|---|
| 1, 1 | **28.0** | **28.9** | 50.1 |
| 2, 8 | 28.1 | 30.2 | 48.3 |
| 8, 8 | 30.2 | 32.4 | **46.5** |

So calls with a root keep the narrow window.

**What the hierarchy buys.** With `SHOAL_ALGORITHM=flat` on 8x3, the allreduce alone takes 334 us against 95, and a step
during a transpose 2,415 us against 480. The transpose alone is the same, 0.438 s.
