# A least share for bulk work

**The problem.** [Pacing](pacing.md) fits a transpose into what the steps leave, and two plain programs [left it nothing](bugs/transpose-starves-beside-steps.md): one on the link, and one on a core.

## The rule
Bulk work is owed a sixteenth of each rank's time, and pays with the time that it takes of the rank's core or of its part of the link, whichever is more.
Once 2 ms are owed, and a frame's worth, it gets a turn with no limits until it is paid or finds nothing to do. [share.rs](../crates/engine/src/pacing/share.rs) has it.
A sixteenth is less than a shift's tenth, so a transpose that pacing serves at all is meant to owe nothing.

## What was weighed, and not built

| Option | Why not |
|---|---|
| One frame, or one free pass, after a few milliseconds of refusals | On 1 Gbit/s, 64 ranks each send a frame only every 6 ms or more in a healthy transpose. All would force one, and flood the link |
| A share in bytes of work | Copies would pay for the link. By our count the starved transpose of 0.26 s would have taken 18 s |
| Paying in advance | A second in a blocking wait would have bought 16 s of starvation |

## What it gives
Simulated, with 2 MiB a pair. Without turns, neither had ended after 100 times its time alone.

| | Alone | Beside the steps |
|---|--:|--:|
| 2x2 on 1 Gbit/s, with halos of 32 KB that fill it | 68 ms | 1.15 s |
| 1x4, where one rank computes 500 us and the others 400 | 2.1 ms | 112 ms |

The second is 53 times slower and not 16. We suppose that the slow rank's turns end early, when it needs the others' next part. That was not traced.

## What is left
- **A card that always sends the small lane first** can still starve the bulk lane, if halos never leave its queue empty. Our first test had such a card, and not one bulk frame arrived in 68 s, though the turns wrote them. The cure lies in the card's queues, and no real one was tried.
- A rank's part of the link is the node's divided by its ranks. So a collective in which one rank of 64 sends has a far smaller least share of a full link.
- A real test of the slowest rank passed without the fix on a busy machine, where every rank waits at times. So both tests are in virtual time.
