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

## Who sleeps
Only the service thread sleeps on descriptors. After 10 ms a caller parks and is treated as being away, so there is
one sleeping protocol, for one thread or many. A 2 s wait cost 0.06 to 0.11 s of CPU.

A pass can move on to await another rank and still report that nothing moved. So the service thread repeats
"announce, then look" until the set that it awaits is the set that it announced.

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

**Not solved: no spare core.** With 4x3 held to 12 cores, at 50 us and 2,500 Mbit/s (emulated), 230 to 245 ms were left
of 370. We suspected that the thread waits out the caller's time slice, and it now asks for slices of 100 us. On a
saturated machine that left 0 to 220 ms against 49 to 367 without (eight transposes each): better, but far from a
tenth. Slices of 500 us did not help.
