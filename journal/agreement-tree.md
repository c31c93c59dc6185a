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

@TABLE@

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
@SEEDS@

An earlier build, whose code was not kept, did much the same, and took 2.2 ms on 16 nodes.
