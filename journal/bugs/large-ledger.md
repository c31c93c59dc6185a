# After many shrinks, a lossy link put healthy ranks out of the job

Cases: `large_ledger_loses_healthy_ranks`, `large_ledger_evicts_healthy_ranks`.

**How it showed.** After 2,048 teams had each left a rank out, the next agreement on a link that loses a tenth of its packets failed healthy ranks for good.

**Cause.** The ledger had an entry for each author of an eviction, and travelled whole with every vote, as a dozen IP fragments that seldom all arrived.

**Fix.** None of its own. Since [only the job evicts](../../docs/design/failures.md#only-the-job-evicts), evictions have no authors, and the ledger is smaller. The first case now holds
(measured once, on 128x32). In the second, the longest datagram is 5 KB where it was 17, and no healthy rank is lost (simulated).

**What is left.** 5 KB is still four fragments. A ledger of very scattered failures is larger, and a network that drops fragments passes none. We have not staged either.

**Test.** `agent::tests::grid`, which `make large-simulations` runs.

**Cost.** That of the votes.
