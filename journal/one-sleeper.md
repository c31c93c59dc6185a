# One thread waits, and it is woken for work

**Problem.** On real machines with 64 ranks to a core, a step cost a rank 1.9 to 2.3 ms for 0.3 of computing. The rank yielded 100 times in it, and its other threads slept 18 times.
[Turns](turns-of-a-crowded-core.md) were to prevent that, but applied only beyond a hop of 300 us, and start-up had measured loopback. They also only put the cause off:
a caller that had waited for long *parked*, and left its wait to the service thread. Each piece of work then woke that thread, which woke the caller, which yielded for 10 to 50 ms and parked again.

**The limit** is one sleep for each wait, so two in a step. On those machines a sleep with its code costs 0.1 ms, since caches are cold and a core that has halted must be interrupted.

## The design

A caller [sleeps by itself](../crates/shoal/src/progress/sleep.rs), on all that can bring it work, until the engine's next timer. The service thread never drives for a caller that is in a call.

| Gone | Why it is not needed |
|---|---|
| The service thread's driving for sleepers, with its own loss timers and its ring at each parking | The sleeper does that |
| Sleeps of 1 ms on the sockets, the time after which those gave way to parking, and its 16 turns beside a large call | There is one sleep on descriptors, however long the wait |
| The lock's way of waking its holder | A caller lets go of the lock to sleep |
| `Turn`, with its five times and its test of the hop | One number is left, by which the alarm allows for the queue at a core |
| Two HMACs for each ring of a doorbell | They are kept |

**Not holding the lock** costs nothing, and a signal handler can still call `MPI_Abort` or `exit` during a long wait.
**The alarm stays set** beyond each sleep. Stopping it would have been simpler, but then a handler that does not return would leave nobody to drive the engine.

**A lost wake-up would hide behind the next timer.** So a trial build had those 30 s late, and slept at every fruitless pass. On 1x5 and 2x2 it ran the tests of threads and the random mixes three times each, and then 52,000 allreduces
and 34,000 halo exchanges on 1x8 and 3x3, whose slowest step took 13 ms. None stalled.

## Measured

16 machines of 8 cores with 8,192 ranks, default settings, draft builds, one run each. The sets of machines differ, and each had one that lost a third of its time to its host. Steps wait for that one.

| For a rank and step | On a core, ms | Of that, other threads | Sleeps | Yields and preemptions | A step, ms |
|---|--:|--:|--:|--:|--:|
| Before | 2.33 | 0.70 | 19.8 | 100.5 | 164 |
| Turns switched on by a told hop, in another set | 1.27 | 0.42 | 11.0 | 2.1 | 203 |
| **The sleeper,** in that set | **0.98** | 0.03 | 5.9 | 1.2 | 119 |
| The same with no futex, only the doorbell | 1.03 | 0.03 | 6.4 | 1.3 | 148 |

A bare allreduce went from 0.59 ms on a core to 0.13 to 0.15, and from 43 ms to 24.

Counters in that build said what ended a rank's sleeps in a step: 2.2 times its sockets, 1.6 its doorbell, 0.8 its futex, 1.3 a timer, most often for a loss, and 1.1 the futex's own limit of 74 ms.
So that limit is now 200 ms at 64 ranks to a core, and the engine's tick may be two turns late. A caller that is woken for work runs it on the way.

With that, and with a step's own changes to its plan and its packets, a step cost a rank 0.55 ms and 2.8 sleeps in a third set, and took 64 ms. The two were not timed apart.
No function of the library has over 2% of that profile.

On one machine, release builds, three runs in turn: with a core for each rank an allreduce on 1x6 took 0.88 to 1.08 us before and 0.90 to 1.02 after, and a halo 1.64 to 1.74 and 1.66 to 1.76.
On 2x3 they took 9.6 to 9.9 and 9.5 to 10.3, and 11.7 to 13.2 and 13.6 to 14.1. In further runs the halo took 11.3 to 13.8 and 11.5 to 15.2. A halo inside a node takes 8,480 instructions, for 8,310.
With 8 ranks to a core and a session each, an allreduce took 110 to 147 us before and 109 to 136 after, in five runs. In one session, runs of one build differed fourfold or more at 2 to 32 ranks to a core, so a loss of a fifth there would not have shown.

## What failed, and wrong guesses

- **Sleeping at once wherever 16 ranks share a core.** On one machine a bare allreduce then took 5 ms for 0.4 on 4x32, and 12 for 2.4 on 4x64 (8 cores, a very busy host). When nobody computes, a wait is over after five yields of 3 us.
  So over short hops a rank sleeps at once only if it has lately run for 100 us without a wait. A count of yields with a memory of failures was rejected: once all sleep, waits are long, and no single rank's try succeeds.
- **That a leader would be woken once for each neighbour,** since it watches the first counter that is missing. It was rung 3 times in a call, so that was left.
- **A tick before every sleep.** A tick wakes the other sleepers of a process while one of them probes, and each that parks wakes the watcher. That was found by reading, and never ran.
- **Sending the service thread off duty** while the caller sleeps, so that the channels' timer wakes one thread and not two. It woke 0.2 to 0.5 times in a step. The same descriptor brings the timer for [held frames](batches.md), which would have waited. Not built.

## The cost, and what is left

From 16 ranks to a core, pending work is taken over up to 64 ms later, and timers run up to 130 ms later, now with short hops too. A rank that needs nothing from other nodes reads their frames up to 200 ms late, once in a wait.
Poll groups and their naps are as they were, for fewer ranks to a core under a launcher that gives each a session.
A rank still wakes for each halo that finds it asleep, and not only for the last. Its heartbeat takes five sleeps a second.
