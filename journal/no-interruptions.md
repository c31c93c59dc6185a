# No interruptions

**Problem.** A step waits for its slowest rank, so among 32,768 whatever takes a core 20 times a second hits every step, unless all clocks agree.
[Aligning the timers](quiet-ranks.md) had left the turns themselves. A trace of one stepping rank showed three sources.

| Source | Mend |
|---|---|
| **The takeover alarm rang while the rank computed with nothing pending.** Halos arm it, and nothing disarmed it. Its patience was halved by any gap of 2 ms between two hand-overs, and a flurry's unclocked leaves spanned two or three steps. With steps of over 2 ms it rang in each | A caller that finishes its work *takes it back*. Only time with work pending shortens the patience, a flurry ends there, and an alarm that would ring before the next step is put off |
| The channels' tick woke the service thread five times a second, and each summons took two turns | The caller's housekeeping runs the tick up to 30 ms early, while no channel is stalled. That sets the timer anew |
| The heartbeat thread preempted the rank wherever it was, and with the node's agent it does so about 25 times a second | Under `SCHED_BATCH` it waits. The rank yields once at the start of each wait for a hop of 25 us or more |

Heartbeats do not depend on the rank. Beside one that only computes, the thread runs at the end of its time slice, a few milliseconds into a lease of a second. Where ranks share cores it preempts as before.

**Not built: the rank runs the agent itself.** The heartbeat thread shares no lock with the rank, which is why it beats through any call. And its timer would have to be put off by a system call.

**The cost.** One yield in each such wait. One more reading of the clock for each exchange of over 100 us. A stall that begins just after an early tick is first counted up to 30 ms later.
An agent whose own rank computes answers each round of an agreement a few milliseconds later.

## Counts

Emulated on 4x3 with priorities, three runs of each build in turn, all three mends together. A preemption counts if it falls in the computing.

| For each rank, a second | Before | After |
|---|---|---|
| Steps of 0.5 ms alone: preemptions | 5.8, 7.6, 7.1 | 3.3, 2.1, 2.8 |
| The service thread's turns | 13, 12, 11 | 3.2, 3.5, 3.0 |
| The same beside a transpose: preemptions | 4.6, 6.1, 6.5 | 2.0, 1.1, 2.8 |
| The service thread's turns | 8.3, 8.5, 7.5 | 0.1, 0.1, 0.5 |
| Steps of 2.3 ms alone: preemptions | **273, 253, 252** | **9.5, 7.2, 5.4** |
| The service thread's turns | 291, 267, 264 | 3.7, 3.5, 3.0 |

The last two rows are the alarm's doing alone. The heartbeat thread still takes 11 turns a second, of 55 us. Where a rank computes for longer than its time slice, some fall in the computing.
Preemptions by the kernel's threads and by other programs are in these counts too. The host was too busy for the steps' times to show anything.
