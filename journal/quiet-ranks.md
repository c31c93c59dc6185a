# Quiet ranks

**Problem.** A step waits for the slowest of all ranks. At 32,768 of them, whatever takes a core five times a second hits every step.
Four such things were found. None of the cures was timed by itself.

| Cause | Cure |
|---|---|
| A channel's tick woke the service thread, which then moved a transpose for 1.5 to 7 ms on a computing rank's core | While the caller keeps coming back, it makes one pass and sleeps |
| A caller with requests pending set its alarm every millisecond. That was the core's next timer, so the kernel set the hardware's too | A caller that has kept coming back for 64 ms sets it every 5 ms, beyond the next clock tick |
| Ticks and housekeeping fell on each machine's monotonic clock, so at another moment on each node | They fall on the wall clock, as heartbeats did already. One machine cannot show the gain |
| Unbound ranks began two to a core, in 11 starts of 12 | Each [moves to a core of its own](../crates/shoal/src/progress/home.rs), and again whenever its yields give the core away |

Moving only once was tried earlier: 3 of 36 runs were still slow, and none of 12 with the second rule.
Binding was rejected, since a rank's own threads would inherit it.

**What the longer alarm costs.** A program that steps and then computes at length waits up to 10 ms for background progress, not 2.
One long absence halves that time.

**Left out.** The ticks still wake a thread. Having the caller answer them in its waits would need a second timer for when it stays away.
The phase of the wall clock is read once, so a later step of that clock undoes the alignment.
