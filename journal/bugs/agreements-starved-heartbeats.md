# Thousands of agreements starved the heartbeats, and were late

Cases: `many_shrinks_fail_without_fault`, `many_shrinks_pass_30s`.

**How it showed.** Nine nodes with 1,000 packets a second each made 3,000 shrinks at once. With no fault, healthy ranks failed for good. A thousand shrinks took 40 s.

**Cause.** Each message of each agreement was a datagram, sent at 2,000 a second whatever the link took. Repeats began while the first try was still queued, and pings waited behind them all.
After five tries, all agreements shared 15 messages a second.

**Fix.** What a turn has for one node shares packets, and the budgets count packets. A ping waits in the same queues, so its answer shows that everything before it has left them.
At most 256 packets may leave at speed before the next such answer, and from 16 on a repeat waits for it, for up to 2 s.

**Test.** `three_thousand_shrinks_on_a_narrow_link_keep_everybody_and_end_in_time` and the two after it, in crates/agent/src/tests/crowds.rs.
The cases' shrinks now return after 2 s and 0.8 s (emulated, one run each).

**Cost.** Protocol: a new body, `Bundle`. Where a round trip takes over 30 ms, a proposer of hundreds of nodes sends more slowly: 256 packets for each round trip and tick.
Every turn still visits every open agreement.

**Attacked.** Only by reading, which found nothing. A bundle carries the latest ledger that any of its messages needs, and a packet in pieces arrives whole or not at all, so no vote
overtakes what its author knew. Pieces are named by 64-bit hashes.
