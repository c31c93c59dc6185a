# Suspicions about a rank's side of failures

**An agreement that is run again after its communicator was buried evicts whoever is silent by then.** Reproduced, and mended by keeping the last decision's digest in the tombstone:
`a_tombstone_saves_running_an_agreement_again_and_so_evicts_nobody` in crates/sim/tests/sim/create/forgotten_groups.rs. After 4,160 more frees it was still run again, which is [mended too](agreement-run-again.md).

**Welcomes can overflow a report.** By reading, two shuffled groups of 32,768 would have. A report now holds 192 parts at a time, and the rest take turns. No test reaches that size.
Excuses take about 25 bytes each, and there is one for each agreement that the agent holds, so they are bounded with those.
