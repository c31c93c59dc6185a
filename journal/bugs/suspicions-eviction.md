# Suspicions about agreements

| Suspicion | Outcome |
|---|---|
| Stale tries for nodes of spares | Real, by reading. They are now forgotten when the node is silent. No test of its own |
| A tight loop if ledgers disagree about a spare | Dismissed. It needed ledgers that differ for good, and none do since [only the job evicts](crossed-evictions.md) |
| A proposer whose ledger has diverged outvotes a healthy majority | Gone, with outvoting |
| A stale `Accept` leaks an instance | Left. It takes a packet that is over a second late, and keeps one decision. To drop it would be unsafe, since a node cannot tell it from a proposal that was chosen |
| An agreement that is run again after its communicator was forgotten evicts whoever is silent by then | It now takes a majority of the job that finds the same member silent, as any agreement does |
