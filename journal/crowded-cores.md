# Waiting on crowded cores

**Problem.** On the testbed's 4x64, with 256 ranks on 28 cores, an 8-byte allreduce took 1,200 to 1,900 us against Intel
MPI's 310, although both wait by yielding. A turn round a core's nine ranks takes only 50 us.

**Cause.** The first guesses, a bad spread over the cores and too dear a pass, were wrong. A trace of one core showed
that ranks did not take turns: one that had worked for 25 us was passed over until the others had used as much. MPICH's
Hydra gives each rank a session, Linux makes each session a scheduling group, and a yield hands the core on only within
a group. Intel's launcher keeps its ranks in one.

A bare barrier of 4x64 processes, with 40 us of work at each leader and a 50 us hop (measured, one run each):

| Waiting | One session, us | A session each, us |
|---|---|---|
| everybody yields | 166 | 553 |
| the same, with slices of 100 us | | 948 |
| the same, each bound to a core | | 542 |
| everybody sleeps on a futex | | 591 |
| everybody sleeps, and one in 8 wakes the others | | 418 |
| one in 2, 4, 10 or 16 polls, and wakes the others | 194 (10) | 378, 298, 253, 241 |
| one in 10 polls, each ten bound to a core | | 171 |

**Chosen:** squads, in which a sentry polls and the rest nap. In the library, on the testbed (emulated):

| | Allreduce, us | Transpose of 0.375 MiB, s |
|---|---|---|
| 4x64 under Hydra, yielding | 1,208 to 1,895 | 0.120 |
| squads of 4 | 352 to 440 | |
| **squads of 8** | **332 to 418** | **0.064 to 0.077** |
| squads of 16 | 457 to 540 | 0.071 to 0.080 |
| 4x64 in one session: yielding, squads | 172, 245 | 0.100, 0.073 |
| 2x24 under Hydra, 2 to a core: yielding, squads | 146, 171 | |

So squads form only where ranks are in different scheduling groups, and at least 4 to a core.

**What did not help.** One futex call for a whole squad, in place of one for each member, made no difference beyond the
noise (366 to 384 us). Nor did dropping the nap's timeout.

**The cost that remains.** The last rank of a node leaves 200 us after its leader: a core gets up to 13 ranks, and each
costs about 15 us to wake, run with cold caches and put back.

## Placing ranks on cores

The bare barrier promised 171 us for squads bound to cores, so we built that in the library. Nodes that have the same cores
divided them, with one squad for each core. All figures are emulated, on 4x64 under Hydra with nothing else running.
Most trials were built without link-time optimisation, and the machine drifts
by a fifth, so only large differences count.

| Design | Allreduce, us | Transpose, s |
|---|---|---|
| Intel MPI | 347, 283, 293, 315, 297 | |
| squads of 8, not placed | 311, 284, 338, 310, 345, 371, 336, 341 | 0.065 |
| a squad for each core, not placed | 445, 343 | |
| the same, with the leader in a squad by itself | 439, 448, 485 | 0.065 |
| a squad for each core, bound for the length of each call | 558 | |
| bound for good | 510, 541 | |
| and the leader alone on its core | 388, 334 | |
| and the *last* member awake is the sentry | 257 to 402, median 304 in 15 runs | 0.73 |
| the same, never bound, but sent back to its core by each call | 254 to 426, median 346 in 8 runs | 0.40 |
| bound for good, the leader alone, and everybody yields | 1,003, 935 | |

- Binding only inside a call would be invisible to the program, but its two changes of affinity added about 290 us to a step.
- On one core, a sentry that is merely the first to wait polls while the members that it woke stand in the queue. The last
  one awake delays nobody. A trace then shows a core's ten ranks done in 60 to 100 us, and a clean step in about 200.
- Few steps are clean. In most, two or three cores lose 40 to 50 us, and the step waits for the slowest of 28. We guess at
  the clock tick, on a virtual machine. Leaving out the runtime's own periodic chores gave 290 and 262.

**Placement was not kept.** It gains about a tenth at best, which is still short of the bar, and its best forms made the
transpose 6 to 11 times slower. We did not find out why, nor measure uneven computing.

**Kept:** the traces showed service threads waking every 40 ms. A rank that naps makes so few passes that it missed the moment
to put off its alarm. It now checks after each nap. In alternating runs the allreduce took 327, 326, 338 and 294 us, against
345, 371, 336 and 341.

## Unequal slices

A rank that wakes should run before the sentry on its core, so a sentry asked for a long time slice while it had the post. In one
job, on 30 cores and without link-time optimisation, three batches of each took 488 to 593 us as it was, 508 to 582 with 20 ms, and
532 to 629 with 100 ms. Slices of 100 us for all but the sentry gave 459 to 597. None was kept.

## What bounds it

Intel MPI has no better way to wait. On the testbed it does not pin its ranks, which may each run on all 28 cores, and its
launcher leaves them in one session. When each of its ranks called `setsid` first, as under MPICH's Hydra, it took 575 us
(one run).

| Allreduce on 4x64, us | Shoal | Intel MPI |
|---|---|---|
| one session | 172 | about 300 |
| a session each | about 325 | 575 |

The bar compares our second row with Intel MPI's first. Across sessions a rank must sleep and be woken, at 6 to 9 us even on
its own core, where a yield takes 2.5. **The bar of 1.1 times Intel MPI is missed under Hydra: we are at about 0.9.**

## Loops of `MPI_Test`

[bench/polls.c](../bench/polls.c) with 16 ranks on 4 cores, us. The machine was busy with other work, which takes the core at a yield,
so only large differences count. Medians of two runs:

| | Allreduce: wait, test | Shift round a ring: wait, test |
|---|---|---|
| Shoal in one session | 45, 39 | 12, 17 |
| Shoal under Hydra | 88, 286 | 24, 69 |
| Open MPI, whose launcher keeps one session | 41, 42 | 5.1, 5.1 |

So the loss is again the session: a wait naps in its squad, and a poll can only yield. We let the third fruitless poll in a row
wait like a blocking call, until any request ends. In six runs of each, the polled allreduce took 306 to 1,528 us with that and 193 to 1,232 without,
and the shift 150 to 423 against 130 to 248. **It was not kept.** It showed no gain in that noise, and nothing tells such a loop
from one that does a little work between its polls, which it would put to sleep.

**That explanation was wrong.** Open MPI with a session for each rank still shifts in 4 to 6 us, and a profile showed our polls spinning, hardly
ever yielding. A process judges its core shared if an eighth of its yields give it away, and between sessions fewer seem to. So it spun for 256 polls
between yields. Now every fruitless poll yields if the job has more ranks than cores. On a quiet machine, under Hydra, us:

| | Allreduce: wait, test | Shift: wait, test |
|---|---|---|
| 16 ranks on 4 cores, before | 63, 195 | 19, 67 |
| **every poll yields** | 69, 16 | 19, 7.0 |
| and every wait | 57, 22 | 16, 7.0 |
| and no squads | 43, 41 | 7.4, 8.7 |
| Open MPI | 46, 46 | 5.0, 5.1 |
| 4x64, before | 488, 9,960 | 97, 381 |
| **every poll yields** | 547, 1,234 | 101, 219 |
| and every wait | 490, 996 | 132, 230 |
| and no squads | 634, 726 | 143, 121 |

Each figure is the mean of two runs, on Linux 7.3. Waits were left as they are: squads lose at 4 ranks to a core there, and win at 9.
Polls that nap for 20 us were tried again too. They took the shift from 77 to 26 us, and made a loop with work between its polls three times slower.
