# Waiting, and progress while the caller is away

**The problem.** A wait must be fast on a core of its own and on a shared one, and nothing says which a rank has.
A nonblocking call must advance while the caller computes, yet a loop of short calls must not pay for that.

Every figure is measured under `shoal run` on a 32-core virtual machine that others were using heavily.
They settle large differences only, and want repeating on a quiet machine.

## Spin or yield
A waiter counts how many of its last 32 yields gave the core away. If few did it spins first, and otherwise it
yields at once. Medians of an 8-byte allreduce in three runs, us, with about 70% of the machine idle:

| | 1x24 | 1x64 on 8 cores |
|---|---|---|
| always spin for 256 passes first | 1.7, 2.0, 2.0 | 299, 326, 592 |
| always yield | 2.1, 4.4, 4.6 | 64, 67, 84 |
| by the count (kept) | 1.8, 5.4, 6.6 | 62, 72, 78 |

The slow 1x24 runs are not explained. Our guess is that two ranks shared a core and, since they yield to each
other, the kernel was slow to part them. The runs lasted under 0.1 s.

**Two ranks on one core.** Later, on the testbed's `--direct` 6x4, a broadcast of 256 KiB at times took 2,300 us in place of 350. We blamed BBR's
pacing, and then unsent frames. But with each rank's core noted after each call, it was slow in exactly the runs in which two ranks had the same
one: 25 of 28 in one series, and 2 of 10 in two others. So where a node's ranks fill most of its cores, each now has [a home](../crates/shoal/src/runtime/home.rs)
among them. Going there once, after start-up, was not enough: 3 of 36 runs were still slow. A rank now also goes whenever its yields give the core away.
It is not bound there, so its threads may still use every core. None of 12 runs was slow since. They are too few to prove it, as the fault comes in spells.

**A poll is not a wait.** HPC Challenge's RandomAccess makes two tests for each word that it updates, and half of a profile was
in our yields. On a core of its own, a poll now spins for another 256 passes after each. On 1x4, with the machine quiet, four
runs took 0.15 to 0.25 s before and 0.07 to 0.10 s after, against MPICH's 0.05 s (measured, without link-time optimisation).
On a shared core every fruitless poll still yields, so on a crowded machine the same runs took up to 4.9 s and MPICH's 0.13 s.

## Who sleeps
Only the service thread sleeps on descriptors for long. After 10 ms a caller parks and is treated as being away, so there is
one sleeping protocol, for one thread or many. A 2 s wait cost 0.06 to 0.11 s of CPU.

A pass can move on to await another rank and still report that nothing moved. So the service thread repeats
"announce, then look" until the set that it awaits is the set that it announced.

## Long hops
On real machines whose traffic goes through a tunnel on the same two cores, the step grew with the number of machines:
2.4, 9.9 and 37 ms on 2, 16 and 56. We blamed the price of a message, and were wrong. A train of 64 empty messages cost
about 20 us each, near what the gauge had said, and smaller radices were no faster. The tail gave it away: with a rank on each
core the median was 0.8 ms and the p99 17 ms. A yield does not hand the core to another scheduling group, so the tunnel
waited for whole time slices, and a step waits for the unluckiest machine.

Where the measured hop is 300 us or more, a waiter now naps after 100 us. One that expects frames naps on its sockets and
its doorbell, and the others on their futex. **Measured** on 6 machines of 2 cores, two runs each, in turn:

| Ranks a machine | | Step: mean, ms | p99, ms | Transpose, s | Steps a second during one |
|---|---|---|---|---|---|
| 1 | polling | 1.06, 1.43 | 4.5, 7.1 | 0.33, 0.36 | |
| | **napping** | 1.18, 1.07 | 5.1, 4.1 | 0.27, 0.26 | |
| 2 | polling | 1.71, 1.62 | 18.8, 15.4 | 0.56, 0.60 | 128, 136 |
| | **napping** | 1.20, 1.07 | 4.9, 4.1 | 0.44, 0.47 | 216, 236 |
| 64 | polling | 3.84, 3.57 | 22.6, 18.3 | 2.39, 6.10 | |
| | **napping** | 3.10, 2.59 | 11.1, 10.6 | 2.51, 1.98 | |

The transposes are of 48 MiB a rank, and of 3 MiB at 64. The median step is up to 0.1 ms longer, and the one longest step
was no shorter. Sleeping 30 us in place of every yield cut the tail at 2 ranks too, but made the step five times slower at 64.

## Taking over
Timed looks with back-off must choose between disturbing an active caller and taking over late. Instead the caller
keeps putting off a timerfd, at most once a millisecond, and the thread wakes only when that stops. A halo loop on
4x3 slept 0 times in 10,000 exchanges, and on 1x2, 4 times in 200,000.

The test of overlap is a nonblocking 48 MiB transpose, then computing for 1.2 times its blocking duration.

| With spare cores, 1x8, 21 to 25 ms blocking | Wait left, ms |
|---|---|
| the service thread sleeps as soon as it has nothing to do | 9 to 16 |
| it spins for 50 us first | 1 to 22 |
| it spins for 300 us first | 0 to 2 |

We had guessed that sleeping at once would do. It now yields for up to 1 ms, and stops doing so for a while if a
yield shows that the core is shared. That left 0 to 7 ms.

## With no spare core
Here 58% of the transpose was left on the testbed's 8x3, although the work needs only part of a core. The scheduler
lets a thread that wakes take the core only if it has had no more than its share. A thread that has just run a burst
has had more, so it waits for the next tick, up to 4 ms, and the link drains. Left to wait, measured on a quiet
machine over emulated links, one run each:

| | 4x3 | 8x3 |
|---|---|---|
| before: slices of 100 us, and lingering tried again every 30 ms | | 58% |
| never linger | | 42% |
| and give the caller slices of 100 us too | | 46% |
| never linger, nice -20 | | 14% |
| never linger, held to the caller's core | 57% | |
| and pause after each burst for 1.1 times its length | 22% | |
| and for 2 times, with slices of 2 ms | 6%, 11% | |
| and for 3 times | 26% | |
| held to the caller's core, nice -20, no pause | 0% | |
| **kept, where a higher priority is allowed** | | **0%** |
| where it is not: pause for twice the burst's processor time | | 20% |

So at first the bar of a tenth was met only with `CAP_SYS_NICE` or a generous `RLIMIT_NICE`. Short pauses leave
the thread in debt, and long ones let the stream's small window run dry. Our first guess, that shorter slices would
do, was wrong: a tick then also cuts a burst short. The core matters, we believe, because Hydra gives each rank a
session, and the kernel weighs sessions against each other before it looks at a thread's priority.

The thread does all this only while a yield has lately shown that no core is free, and it never waits awake at the
higher priority. How much the computing is slowed was not measured.

## Without privilege
The fault was not the scheduler's alone. The [window](window.md) holds under a millisecond of data, so that small calls
overtake it, but a caller that computes makes no small calls. A lodger now lets streams use the wide window once its
caller has been away for 10 ms. On the testbed's 8x3, with no privilege, `bench/overlap.c` then left **0.3%** and **0.0%** in two runs.

Variants in one job, one round each, on a quiet machine. Computing for only as long as the blocking call takes tells the good ones apart:

| Window | Pause, of the burst | Left after 1.2 times | After 1.0 times | The thread's time, ms |
|---|---|---|---|---|
| narrow | 200% | 70% | | |
| narrow | none, at nice -20 | 0% | 16% | 305 to 346 |
| wide | none, at nice -20 | | 14% | 262 |
| wide | 200% | 0% | 43%, 19% | 127 to 141 |
| **wide** | **125%** | | 10%, 18% | 140 to 152 |
| wide | 125%, and at least 500 us | | 10%, 13% | 123 to 138 |

- The least pause was not kept: it would slow calls with a root, which have only the narrow window.
- The higher priority stays for those, and for shorter absences.
- Giving the *caller* slices of 100 ms, so that the thread's deadline always comes first, gained nothing on 3x2. On a disturbed
  machine it left the whole transpose undone.
- The price is the caller's next small call, which may wait for 48 round trips of data: 6 ms on the testbed (reckoned).
