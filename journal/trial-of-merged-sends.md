# A trial of merged sends and receipts

A model that wrote none of that code read [merged sends](merged-sends.md), [receipts](receipts.md), the woven checksum and the mapped independent write.
It then ran a C program on 2x1 over loopback, against an unoptimized build and against 73dd8bbe. It found no wrong answer and no hang.

| Tried | Now | At 73dd8bbe |
|---|---|---|
| 150 rounds of three messages each way, of 160 KB to 2.4 MB: with wildcards, cancelled sends, a truncation or a sleeping rank. Each buffer is wiped as its send ends | All right | All right |
| 40 blocking sends, after which the sender sleeps for 60 ms. The longest of 20 waits for all of them | 0.3 ms | 0.3 ms |
| 100 blocking sends, after which the sender is stopped. Messages that arrive | 100 | 100 |
| The same, killed, in three runs | 100, 100, 100 | 100, 100, 25 |
| The same, killed with messages that it has not read | 22, 22, 22 | 25, 25, 25 |

So a killed sender could lose the tail of its returned sends before merging too. The receiver then got an error, and never a gap.

**One test was weaker than its name.** The simulated cancel of sends that await a receipt called `Engine::cancel`, which only withdraws receives. It now calls `retract`, and passes.

**Left as they are.** No simulator delays a write for merging, so only real jobs show the delay.
A send that awaits its receipt counts as unmatched in `Outgoing::uncleared`. We found no way for that to give a wrong result, since a departure comes behind the receipt.

**Not tried:** a real network, packet loss beside merging, and whether each round did ask for receipts. The checksum and the write were only read.
