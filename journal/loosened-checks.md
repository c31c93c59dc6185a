# Checks and promises that had been loosened

[The second readings](promise-checks.md) found some tests looser than before, and some sentences of the promises weaker. This is what became of each.

## Tests

| Commit | What it loosened | Now |
|---|---|---|
| 82b90a2 | In weather, the 60 s of a call left out one member's timeouts, in every seed | The plain 60 s are back. Only a seed that loses a tenth of its packets, and also forces an algorithm or tiny slabs, has the excuse. There the old limit was wrong: it timed TCP, and nothing promises a speed. No seed is exempt by name |
| 39ac684, 969e86c | Five budgets of packets while a call is stalled | They stay: the old figures held only because errors came late, and the 10 s come first. The simulated peaks are now 829 of 840, 3,494 of 3,500 and 640 of 650 a second, and the fourth limit is down again from 285 to 230. [On the wire](control-packets.md) 48 nodes sent 225 of 234 |
| 7a1bb25, 7b2524e | Exit handlers that call a barrier before they collect a collective exited with 0, not 1 | The old cases are back in [exiting.rs](../tests/suite/exiting.rs), as expected failures. They also hold that nobody gets wrong data or hangs. [To pass them](../tests/known/exit_handler_cannot_finish_request/README.md) gave wrong sums, and an error is better than that |
| Older | The flood of 4,095 senders allowed its receiver 64 MiB | 24, like the small ones. At c292fd0 it grew by under 8 |

The program of 7b2524e ignored what `MPI_Request_get_status` returned, and so took an error for wrong data. It now looks.

These older changes stay:

| What | Why |
|---|---|
| The fleet's flood at full size has messages of 8 bytes | Longer ones [cost only time](flood.md), and that run needs real machines. The engine's own flood of 32,767 senders has up to 5,000 bytes |
| The flood's 4 MiB of noise between two runs | Both runs are held to the 24 MiB too |
| The audit lets an error come 0.5 s before its fault's stamp | The launcher stamps a fault after it has applied it. Faults that ranks make have no such lag |
| In the audit, a fault excuses every later error of its group | The group stays closed, as promised |
| The simulator's model counts no handshake as progress | Nor do the real channels, as their own test shows |

The others were [removed from the oracle](bugs/lenient-oracle.md) or [from the audit](promise-checks.md), and `make large-simulations` runs the ignored tests.

### Three changes to the simulator's oracle

| Commit | What it excuses | Was the old check wrong? |
|---|---|---|
| 41f3235 | A group's majority may get an error from a vote, if ranks that have left it are out of reach and the job has no majority | Yes. It demanded the very rule by which [both sides of a partition went on](bugs/crossed-evictions.md), and one side comes before availability. A group that no fault has touched is still excused nothing |
| 59d8733 | The fifth shrink on a broken link may fail, for all alike | Yes. A shrink is promised a result or an error, and [only an error ends that loop](bugs/long-outage.md). The oracle does not ask for the 48 s of patience, but [futility.rs](../crates/sim/tests/futility.rs) does |
| 8cdcb5c | Damage to a paused process's frames counts from its waking | Yes. Until then there is no frame to damage |
| 8cdcb5c | A swap is not timed from the loss of one peer while the other is late | In part. That half may be over, which the oracle cannot see. But where it is pending, the error is owed. ed3f704 times it if the error names a peer that has left. [swaps.rs](../crates/sim/tests/swaps.rs) stages the rest: a kill, a pause and a cut of either peer, for pairs and neighbourhoods. All 12 are in time, so no bug is hidden there |

### A second reading of six later changes

| Commit | As strict as before? |
|---|---|
| cbd17ee | Stricter. The oracle loses an excuse, and a deaf node's revocation is due in 3 s, not after the healing |
| 3d43d5a, ae9c380 | Yes. Expected failures became ordinary tests with the same assertions, and the second has three more cases |
| 0340097 | Stricter. The oracle loses an excuse |
| ed3f704 | Stricter. It can only make an answer due sooner |
| 557bd7f | Stricter about calls in weather and the largest flood. `peek_and_meet` still checks every element, and an error still fails the test that wants data. Seeds that are both lossy and forced keep their excuse |

## Sentences of docs/promises.md

Where a promise collides with another, a right answer comes first, then one side of a partition, and the 10 s before the budget of packets.

| Weaker than at 6873b5f, or than the brief | Verdict |
|---|---|
| Limit 1: a majority of the job, not of the group | Required. Otherwise [both sides of a partition go on](bugs/crossed-evictions.md) |
| Limit 7: a cut-off rank's abort ends its own side | Required. It cannot know that it was left out, and [a fatal error must end the job](bugs/acting-in-doubt.md) |
| The receive of a send that was unfinished at `MPI_Finalize` fails | Required. It [got wrong data](bugs/buffer-read-after-finalize.md), and MPI forbids such a send |
| Crossed calls wait until the deadline if another thread might still match them | Required. A correct program looks the same. At 6873b5f they always waited |
| Limit 5: a node that was paused listens before it blames | [No design can avoid it](../docs/design/failures.md#a-node-that-was-paused) |
| Limit 8: errors that only a late leader can pass on | [Nor this](bugs/guesses-about-a-late-leader.md) |
| An exit handler's requests can fail | An open bug. The page says so |
| Limit 2: links whose round trips take seconds | An open bug. The page now says that a slow link is no fault |
| Limits 3, 4 and 5: late errors | Open bugs. The page has the promise again, and points to the known issues |
| Limit 6: Hydra and programs that need a wrapper | An open bug. The page says so |
| Limit 8: a late leader fails healthy groups, and a member can be hidden | Open bugs. The page says so |

Each open bug had a line among the known issues and a test that is expected to fail, but for one. **New channels give a false alarm on a link with long round trips.** Only the design's page said so.
In simulation, crossed dials and crowds of 64 bear round trips of 1.6 s. At 2 s a crowd to 64 receivers failed in all 8 seeds, crossed dials in 2, and a crowd to one receiver in 1. A lone channel bears 3.4 s, and fails at 4.
It now has its line, and tests in [repairs.rs](../crates/transport/src/channel/tests/repairs.rs). No fix was tried.
