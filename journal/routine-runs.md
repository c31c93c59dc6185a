# What a healthy job pays for its agents

**Problem.** Where 64 ranks share a core, every wake-up counts, and a job with keepers has two agents a node.

## Where it went

Measured on a very busy machine, so the counts hold and the times do not.

| | Wake-ups a second | Each |
|---|--:|---|
| The holder, in an idle job of 60 or 130 nodes | 25 | About 100 us, 44% of it in the kernel. No function of the agent's has over 4% |
| Any other heartbeat thread, idle | 5 | |
| The same on 2x64, with one rank a second late for each barrier | 9.3 | Each new view also woke the service thread |

The holder has three runs for each tick: the tick, a ping and an answer. Each judged every node, made a view and saved it all. And a step of over 0.3 s counts as stalled, as every step beside a crowded transpose is. Each rank then woke the agent twice with its report, and each change of the stall queries woke two threads in every rank.

## What changed

| Change | Gain |
|---|---|
| A run that only trades heartbeats is [routine](../crates/agent/src/routine.rs) | 10 full runs a second, where there were 30 (simulated, and held by a test) |
| A view wakes only those whom it concerns | On that 2x64, 5.6 wake-ups of a heartbeat thread for 9.3, and 14.4 of a service thread for 17.3 (measured, one run each) |
| A report that changes only its stalls waits for the tick | Not measured apart |

## What was not built

- **Fewer beats.** At 400 ms they would save about 1% of a core that 64 ranks share. But the period is in the 7.2 s, in the takeover and in the longest sum of faults, which would pass 10 s.
- **Work that does not grow with the job.** An answer carries every node's heartbeat, so ten tables a second are read and written, whatever else is spared. The ten full runs still pass over all nodes too.
- **No wake-up for an answer.** It shares a socket with the pings, which must be answered at once.
