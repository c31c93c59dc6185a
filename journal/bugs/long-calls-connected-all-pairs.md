# Long reductions and broadcasts connected every pair of nodes

**Found by** a model that wrote none of the code, counting the peers in the plans.

**How it showed.** From 256 KiB, each of 512 nodes talked to all others. An allreduce of 1 MiB took 9 to 16 s on emulated nodes.

**Cause.** The cost had no term for peers, and no long plan had few.

**Fix.** It has one, and such calls go [in pieces](../few-peers.md).

**Test.** `no_collective_has_a_node_talk_to_many_others_without_need`, and two more beside it and in the checker's.

**Cost.** Above 257 nodes, a reduce or a reduce-scatter of many megabytes sends twice the bytes. Simulated at 8 MiB, they take 1.4 and 1.7 times as long.
