# Bulk work in a step's waits, paced by the clock

**Problem.** A step of 300 us of computing, a halo and an allreduce took twice as long beside a transpose. Ranks took up slabs at any
moment of a halo's wait, and credit moved too seldom to keep the link full while they computed.

Unless marked as simulated, figures are emulated on the testbed with `--tuned`, on 32 quiet cores of a virtual machine.
They are single runs, which differ by about 15%. The links have 50 us and 2,500 Mbit/s.

## The roofline

On 6x4 with 24 MiB a rank, the transpose needs 268 ms of each link, and each step's halos 131 us more. A step alone takes about 610 us.
So a leg of 600 steps cannot take less than 366 ms, and the link is then 95% full. In a trace on 4x3, bulk work took a quarter of each rank's
time, and a rank is idle for about a third of a step.

At 512x64 and 100 Gbit/s, a rank moves 117 KB each way in a step of 600 us. By the forecast's prices that takes 135 us, of about 250 idle.

## What was built

[The policy](../crates/engine/src/pacing/mod.rs) is in the engine, so it serves every plan, and the forecast runs it too.

1. A rank learns how long each stage of each wait lasts, and starts only slices that end before the mean less one deviation.
2. A node's ranks book its link in one shared word. A frame may go if the link is booked for less than the computing that follows this wait, and a few writes.
3. A plan offers six windows of credit, and the engine takes the one that covers the computing.
4. If waits still leave the link dry, each begins with a shift of a third of the time between waits.

## What each part gains

6x4 with priorities. Each row takes one part away from the whole, or changes it.

| | Step beside the transpose, us | That transpose, ms | Leg, ms |
|---|--:|--:|--:|
| Before (on another machine) | 1,218 | 410 | 577 |
| **All parts** | **1,014** | **366** | **508** |
| No clock | 1,286 | 351 | 548 |
| No fitting | 1,074 | 353 | 519 |
| No shifts | 1,203 | 357 | 543 |
| Short frames must fit too | 1,023 | 410 | 531 |
| 93% of the rate is booked, not 97.5% | 939 | 369 | 496 |
| Slabs of 47 KB, not 26 | 870 | 390 | 483 |

Only the clock's gain is clearly more than the noise. The last two rows were not taken: the first gives up link for good, and the second
lost in an earlier series (926 against 882) and in simulation (662 against 631).

On `--direct` 4x8, parts of 61 KB gave steps of 986 and 1,361 us, and parts of 122 KB 1,499 and 1,526. But a simulated card that takes 3.2 us for each message
then fills 60% of its link, not 88%. So parts are that short only where hops are.

With a plain FIFO in place of `pfifo_fast`, a bare step on 8x3 took 227 us beside a transpose, against 356 before. The computing step on 6x4 took 941, against 917 before.
Neither is worse than with `pfifo_fast`. The kernel had no `fq_codel` to try. With 0.1% loss a transpose beside steps took 353 ms, against 382.

## Against the release

Three alternating runs of 831c106 and of the whole library with pacing, which also has the new routes and datagrams. The machine's host was busy.

| | 831c106 | Now |
|---|---|---|
| 8x3 with priorities: a bare step beside a transpose, us | 398, 459, 1,513 | 229, 366, 268 |
| That transpose, ms | 625, 691, 1,405 | 507, 668, 559 |
| Without priorities: the step, us | 706, 825, 695 | 453, 498, 468 |
| That transpose, ms | 656, 634, 667 | 522, 558, 525 |
| 6x4 with priorities: a computing step alone, us | 641, 785, 709 | 776, 719, 665 |
| Beside a transpose, us | 1,215, 1,115, 1,212 | 1,138, 1,075, 1,130 |
| A leg, ms | 584, 574, 615 | 613, 580, 580 |
| 7,1,5,3,2,6, cyclic: a leg, ms | 562, 597, 594 | **615, 632, 698** |
| `--direct` 4x8: a leg, ms | 545, 895, 1,449 | 1,697, 2,135, 371 |

**Bare steps gain. Computing steps hardly do, and the uneven leg is 6% slower,** so the narrower window did not cure that.
The last row cannot be judged, since steps alone took 2 to 14 times their usual time. On quieter machines its leg took 298 to 331 ms, against 307 and 355 before.

## What failed

- **Booking the link until the next wait begins.** The queue lengthens the step, which lengthens the booking. Without priorities, steps stayed at
  520 to 720 us. Only the computing is booked now, since the library cannot lengthen that.
- **Letting a node's slabs leave in any order.** Simulated on 8x3 without priorities, a step takes 177 us with slabs in order and 496 without, since nodes then
  send to one peer at once. The order is now loosened only in proportion to the window.
- **Only slices that fit.** A bare step on 8x3 falls from 278 to 221 us, but the transpose takes 558 ms for 347. Each grant, write and read waits for another step.
- **One slice in every wait, fit or not.** It cost the step a tenth on a slow link (1,103 against 1,007), and gained the link nothing.
- **Judging the link dry at the start of a wait.** The first ranks book it, and the rest then see no need. Simulated on 15x64, the link was 73% full.
  It is 85% with the judgment at the end of the wait, and a lead of eight writes.
- **Sending only in the step's last wait.** Steps took 889 to 1,013 us, and the leg no less.
- **A wider window on a slow link.** On 7,1,5,3,2,6 without priorities, a leg took 599 to 652 ms, against 527 before. We put that down to the queue at the largest node.
  The window now grows only to twice the delay, and not by that much.
- **A window that shrinks as waits get long.** Simulated on 15x64 without priorities, it gave 6% more steps for 6% less of the link. On 13x64 the link fell from 88% to 76%.

## What bounds it on the testbed

Over some 40 settings, the step followed the link's load more than any policy. With the link full, we timed the wire's own thread on 4x3, on a busy machine: it handed over
23% of the priority packets more than 32 us late, and 12% more than 64. A step waits for the last of 30 or more. In a profile, 3% of that thread's time was the kernel
freeing packets in batches (`net.core.skb_defer_max`), which is our guess at the long delays.
[The forecast](forecast.md) has no such delays, and there the step on 6x4 takes 1.08 times its time alone, with the link 93% full.
With halos of 64 bytes on 5x4 it takes 1.3 times, with a shaper or without.

The longest step is the first. `MPI_Ialltoall` reads all of its input for the guard, which takes 10 to 40 ms while every rank does so.

## What is left

The clock runs at the rate that start-up measured, rounded to a preferred number. If that is too low, so is a transpose beside steps.
A probe that sends unpaced for a few milliseconds could correct it, and was not built.

## Credit for four writes

Once slabs were granted only when their slot was free, 13 nodes of 64 filled just 69% of a 100 Gbit/s link between steps. Each change alone (simulated; the link allows 16.1 ms):

| Change | Transpose, ms | Step, us |
|---|--:|--:|
| None: `CREDIT_WRITES` is 2 | 23.3 | 213 |
| It is 3 | 21.1 | 240 |
| **It is 4** | 19.9 | 240 |
| It is 8 | 19.8 | 335 |
| A window of 8 MB | 19.6 | 255 |
| A lead of 16 writes | 18.9 | 387 |
| Longer shifts; more of them | 23.6; 22.1 | 219; 212 |

The other figures of this page, and those of [the bars](bars.md), were taken with 2.
