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
