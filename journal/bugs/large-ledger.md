# After many shrinks, a lossy link put healthy ranks out of the job

Cases: `large_ledger_loses_healthy_ranks`, `large_ledger_evicts_healthy_ranks`.

**How it showed.** After 2,048 teams had each left a rank out, the next agreement on a link that loses a tenth of its packets failed healthy ranks for good.

**Cause.** The ledger had an entry for each author of an eviction, and travelled whole with every vote, as a dozen IP fragments that seldom all arrived.

**Fix.** None of its own. Since [only the job evicts](../../docs/design/failures.md#only-the-job-evicts), evictions have no authors, and the ledger is smaller. The first case now holds
(measured once, on 128x32). In the second, the longest datagram is 5 KB where it was 17, and no healthy rank is lost (simulated).

5 KB was still four fragments, and a network that drops fragments passed none. So the agent now cuts any packet of over 1,200 bytes into pieces itself.
The receiver keeps them by their hashes, so a repeat needs only those that were lost, and a ledger's pieces serve every packet that carries it. Long decisions and lists of members travel the same way.

**Test.** `agent::tests::grid`, which `make large-simulations` runs, and `a_long_ledger_passes_a_lossy_network_that_drops_fragments` in `agent::tests::crowds`.

**Cost.** That of the votes. Protocol: two new bodies, `Piece` and `Outline`. A long packet takes about a third more frames than its fragments did, and an agent keeps up to 600 KB of pieces.
