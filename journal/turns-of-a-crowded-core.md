# Timers on a core that dozens of ranks share

**Problem.** [At full size](where-the-time-goes.md) a step cost a rank ten times its computing, with 32 ranks to a core. Nobody knew how that divided between waking and working.

**Method.** Eight hosts of the testbed with one core each, 700 us and 1,000 Mbit/s, each running `shoal run` with 64 ranks. They take `forecast`'s steps, and transpose 1,536 bytes a pair.
All figures are **emulated**, in draft builds, on cores of their own in a busy machine.

## Where the time went

Of about 1,100 switches of each rank in a run, 550 were its service thread going to sleep, and 220 the rank's own yields. That thread took 28% of a step's processor time and did no work.
Its timers were made for a rank that has a core. Here a rank that is ready waits up to 60 ms for one, so in every step:

1. The takeover alarm rang after 2 ms, found the lock held, and looked again after 0.5, 1, 2 and 4 ms.
2. The caller's sleep ran out after 10 ms, and it handed its wait to the service thread. That woke while the caller still had the lock, and slept again.
3. The result woke the service thread, which woke the caller, and set the alarm for 2 ms. The caller had no core by then.

## Options

One build with switches, one run each, in two sets. Runs of one setting differ by 15%.

| Change | 20 steps, s | A leg, s | The service thread's sleeps in it |
|---|--:|--:|--:|
| None | 1.20 | 2.19 | 350 |
| Its first pause of 32 ms | 2.13 | 2.96 | 185 |
| That, and a takeover after 64 ms | 2.00 | 2.22 | 84 |
| That pause, and a caller that sleeps by itself for 200 ms | 0.86 | 1.89 | 98 |
| All three, and a last look after 400 ms | 0.90 | 1.40 | 23 |
| None, in the second set | 1.25 | 2.38 | 366 |
| Every time eight times as long | 0.82 | 1.70 | 113 |
| With a takeover after 64 ms, and a first pause of 16 | 0.79 | 1.33 | 22 |
| And no yields before a sleep | 0.79 | 1.37 | 21 |

The longer pause alone was our first guess, and lost: in case 2 nobody drives the engine for the length of it. Sixteen times every time gained as much as the best, but would put a timer off by 640 ms of the ten seconds.

**Chosen:** a turn ([since replaced](one-sleeper.md)) of 1 ms for each rank on the core, from 16 ranks and up to 64, is added to the times. With fewer ranks, or hops under 300 us, nothing changes.

| Three runs each, in turn | 20 steps before, s | Now | A leg before, s | Now |
|---|---|---|---|---|
| 64 ranks to a core | 1.35, 1.37, 1.35 | 0.97, 1.03, 1.06 | 2.60, 2.34, 2.41 | 1.59, 1.55, 1.61 |
| 16 | 0.33, 0.53, 0.25 | 0.30, 0.23, 0.21 | 0.62, 0.43, 0.32 | 0.45, 0.31, 0.28 |
| 32, under Hydra on a bridge: 4x64, 40 steps. **Left out** | 1.43, 1.37, 1.15 | 0.82, 0.93, 0.93 | 2.19, 2.01, 1.53 | 1.24, 1.44, 1.44 |

"Now" also has the longer loss timeout for halos. The first table, which lacks that, shows the same gain.

## The cost, and what is left

Pending work is taken over up to 64 ms later, and a timer that a call has left behind runs up to 256 ms later.
On the testbed's 4x32 with four cores, a paused rank and a host that was cut off gave their last errors after 7.28 and 7.29 s, for 7.18 and 7.21 (one run each). A killed rank, a mute host, a cut link and 5% loss gave no wrong answer.

Short hops were left out, for all their gain. A waiter there yields for a turn longer before it sleeps: with one rank 400 ms late, each of the others used 2.7 ms a step, for 2.0.
And some 25 tests judge stragglers and links among 1,024 ranks on one machine. They would have to be run many times with the new timing, and there was no quiet machine for that.

**Waits of many turns gain little,** and those are the ones of the runs at full size. With one rank 400 ms late on the long hops, a step cost each of the others 1.5 ms, for 1.7.
Such a rank wakes 20 times a second, for the ticks that watch stalls and channels and for its heartbeat. Those find failures, so they were left alone.

A step now takes 0.65 ms of a rank's processor time, where it took 0.98. About 0.25 is computing, and the rest is spread thinly over code that runs with cold caches.
