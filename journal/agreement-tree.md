# Agreement along a tree

**Problem.** With no fault an agree took 1.5 ms for each node, so 382 ms on 256 (emulated), and a recovery needs two. An earlier shortcut beside Paxos [hung and split](quick-votes.md).
The aims were 2 ms on 16 emulated nodes, four allreduces' time on 256, and 10 ms on 1,024 simulated ones.

## Where the time went

The proposer sends three packets to each node, and its budget allowed 2,000 a second: just 1.5 ms a node. On 16 nodes an agree took 22.3 ms once the burst of 128 was spent, and 1.6 at best before that.
So **93% was pacing**, and the work about 0.1 ms a node.

## Three changes

1. **A decision gives packets back to the budget.** The budget keeps the node's queues short, so that heartbeats pass. A decision proves that the node's acceptance has arrived, and with it all before.
   Agreements in a row now go as fast as they are answered. One that waits is paced as before, and so are thousands at once on a narrow link.
2. **[Ushers](../crates/agent/src/agreement/ushers.rs).** Above 16 other nodes, the first try of each phase goes to about √n nodes, which each ask about √n and send back equal answers once.
   The proposer unpacks just the message that each node would have sent it, and the rest of Paxos is untouched. Whoever is missing after 40 ms and a little is asked directly. Only direct tries count towards an eviction.
3. **A cheaper turn.** Each run of an agent sorts all nodes by the age of their heartbeats, for the leases. It searched the layout for each, which was about a sixth of the agent's time on 256 nodes (by `perf`).

Medians of `agree` in a loop with a barrier between, in ms. Emulated nodes of one rank, 50 us apart, on 16 cores of a busy machine. The new code was a draft build, which is less optimised than the old.

| Nodes | Before | Change 1 | 1 and 2 | All three | An allreduce |
|--:|--:|--:|--:|--:|--:|
| 16 | 22.3 | 1.53, 1.83 | 1.68, 1.80, with ushers forced | 1.89 | 0.25 |
| 64 | 94 | 57 | 11.5 | 10.3 | 1.5 |
| 256 | 382 | not run | 63, 51 | 50 | 11 to 14 |

Each is one run. The old figures for 64 and 256 nodes are from an earlier day. The third change's gain is within the noise. Change 1 alone does little on 64 nodes, since one agreement's 189 packets exceed the burst.

**The aim for 256 nodes is missed:** 4.4 allreduces, on a draft. There 16 agents share each core, so the time is the sum of their turns, and each turn saves and scans a record for every node. A release build was not timed.

Simulated, where turns take no time, an agree takes 0.25 ms on 8 nodes and **0.46 ms on 64, 256 and 1,024**.

| Not chosen | Why |
|---|---|
| A higher rate | It only moves the bound, and heartbeats [have starved](bugs/agreements-starved-heartbeats.md) behind agreements |
| One AND of the flags for a group | The proposer leaves out the flags of a node that fails after its promise. Merging only equal answers keeps that, and makes the tree provably a mere carrier |
| A deeper tree | At 1,024 nodes two levels are 32 packets each. A third is two more wake-ups a phase, and needs timers that nest |
| Ushers that repeat | A second set of deadlines, in which a dead usher might cost a healthy guest |
| Withholding a promise until the node's ranks have entered | It saves a packet, but with late ranks the proposer would ask all directly, every time |

## What it costs

- A lost usher, or a broken link to one, holds a phase up for 40 ms, 2 ms more for each guest, and at most until the next ping is answered. A lost packet used to cost 40 ms and 1 for each node.
- Ranks that enter over 20 ms after the roll call send their votes straight to the proposer, as before. So that half-phase still takes a packet from each node.
- A program that agrees in a tight loop now sends as many control packets as that takes, like a collective.
- The job's votes, which evict, and the reserving of spares still ask each node directly.

## Evidence

- **Every small case** ([the test](../crates/agent/src/tests/ushers.rs)): five nodes with two ushers, and a last rank that is on time, a little late or very late. Any packet may be lost, held up for 25 or 120 ms or repeated, or may
  break its link, kill its sender, or stop or freeze its receiver. All 141,779 cases with up to two such faults, and all 11,877 with up to three losses, gave one exact decision in time and cost no healthy node. CI runs 1,523 of them.
- Merged answers give back each node's own to the bit, on 1,000 random mixes.
- **307,270 fresh seeds** of the fault simulator passed, with 214,194 recoveries, and none failed. Ushers were used from 4 nodes on, since few seeds have 18. A seed costs 45 ms or more, so 295,500 were of the two plainest
  families, from 63,000,000 and 65,000,000 on. The rest: 6,000 with every call, 2,000 with detours, 1,500 with models, 1,000 with exchanges, 800 with overlaps, 300 with joins, 150 with outages and 20 with weather.
- So did 40 seeds of over 100 nodes, with ushers only where the product has them.
- On real processes, with ushers from 4 nodes on, the audit's sample of 29 runs had no violation, and 213 tests of failures and recovery passed. Seventeen more gave no result: 12 lacked mpi4py, and 5 had not ended after four minutes, most likely waiting for free cores.

An earlier build, whose code was not kept, did much the same, and took 2.2 ms on 16 nodes.
