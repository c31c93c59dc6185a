# A quick vote hung, or gave a paused rank another result

**Found by** a model that wrote none of the code, testing files.

**How it showed.** Agrees in a row hung after a pause of 1.6 s. A rank that woke after 14 s decided an agree again alone, or failed for good.

**Cause.** The quick vote was a second protocol beside Paxos. A child's next vote erased its parent's state, and the agents forgot a decision that a paused member had never reported.

**Fix.** It is deleted. [The patch](../quick-votes.patch) keeps it.

**Test.** crates/sim/tests/sim/recovery/agree.rs pauses each rank after every turn of three agrees. Six seeds are in faults.rs.

**Cost.** An agree takes a millisecond a node again: [15 ms for 0.3](../quick-votes.md) on 16 nodes, as measured when it was built. 12,000 queued agrees on 4 nodes miss the 30 s on an open communicator too (simulated).
