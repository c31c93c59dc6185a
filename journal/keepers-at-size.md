# What a keeper holds and is sent, however large the job

**Problem.** No commit or recovery had been seen above 544 nodes. A review traced three costs that each keeper paid for the whole job. There is a keeper for each rank, so they grew with its square.

| For each keeper, counted for 512x64 | Before | Now |
|---|---|---|
| One variable differs by rank: seals opened; entries kept | 32,767; 32,767 | 7 or 8; 32 or 33 |
| A fence with the nodes' records: its table of ranks | 256 KiB of lengths | 4 KiB of bits |
| The same: seals opened; records kept | 512; 512 | A leader's keeper 10; 512. The others 1; 1 |
| A spare arrives: keepers that are sent the history, with up to 1 MiB of input | 32,768 | The spares |

## Environments

| Option | Verdict |
|---|---|
| Keep each with the rank's partner, as the review proposed | Not built. Checkpoints on disk and `--restarts` outlive the loss of both, so that would be a new way to lose a job |
| Runs of ranks that are alike, as before | They do nothing for a variable that numbers the ranks |
| One keeper of each node has all | It needs a way to share between the keepers of a node, and still gets every entry |
| **[Circles](../crates/keeper/src/birth.rs) of about 32 ranks at a fixed stride** | Chosen |

A job needs most of its nodes to go on, and a circle is spread evenly over it. The stride has no factor in common with the count of nodes, or ranks that are dealt in turn would put a circle on one node. So some small jobs have one circle of a few hundred ranks.
If a whole circle is lost at once after all, its spares refuse to start and name a variable that differs. Circles cost about ten connections a keeper, and nothing if no rank differs.

The first meeting now counts only once some keeper has finished it, since a keeper that has its own circle says nothing of the others'.

## Fences

Only a node's leader reads the other nodes' records, and it has just put its own. So a keeper gets rank 0's pairs, and the rest only if its model has put something for that fence. Those keepers trade by doubling, with one seal for each round.
A communicator of one keeper for each node would not do: the model chooses its leader itself.

## What is left

- With one rank a node every keeper is a leader's, and gets 1,024 records, as any launcher does.
- Rank 0's standard input still goes to every keeper once, as one broadcast with [few peers](few-peers.md).
- **Nothing has run on 1,024 nodes.** `tests/run outlast` is the trial for that. The largest run of this code was 16x8, which lost a node and ended right.
- That keepers took 13 s to start on 528 emulated nodes is **not explained** by any of this, since there each had one rank. A likelier cause is the agents: 130 idle nodes of a plain job took about 0.7 of a core (measured, on a busy machine), and a job with keepers has two agents a node.
