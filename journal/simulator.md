# The fault simulator

*Superseded in part by [the present design](../docs/design/failures.md): the bugs below were found in the first design, whose mechanisms are gone.*

**Problem.** The promises cover several faults at once, and faults during a rebuild. The windows that matter last
microseconds, and each real run with a pause costs half a minute.

**Design.** The production engine runs on virtual time, from one seed. A fault follows a *cue* (a call, an error, a vote,
a decision) after a delay whose logarithm is uniform. A process's clock runs ahead by the work of its turn, so a kill can
fall between two sends of one pass. A buffer that has been given back panics when touched. The observer names groups by
itself and trusts none of the engine's names.

**Figures** (simulated; the wall time measured on 32 busy cores). Seeds 0 to 99,999 pass in 52 s: 165,949 faults,
646,924 errors, 81,719 recoveries. The slowest error took 9.30 s. Seeds 100,000 to 199,999 pass too.

## What it found

The first 1,000 seeds passed; 109 of the first 50,000 did not. Seeds are as they ran before each fix.

| Seed | Broken promise | Cause |
|---|---|---|
| 1394 | No hang | A spare that missed its call was probed only by another spare |
| 87 | No hang | A rank in a shrink claimed to expect every group, so a half-made split deadlocked |
| 60554 | No hang | Two members that missed a decision outbid each other for ever |
| 3421, 5215, 19536 | One side goes on | The majority finished and exited; the minority found it dead and went on |
| 4365 | One decision | All who had accepted died, and the last member decided afresh |
| 5888 | No healthy rank evicted | A deaf coordinator told the majority that it was a minority |
| 8705, 6493 | No healthy rank evicted | A cut healed at the deadline, and the minority chose who was absent |
| 54527, 74632, 100159 | No healthy rank evicted | A false accusation left 0.6 s to answer |
| 22007, 106960, 151659, 153639, 160146, 1000000273 | One side goes on | A rank was away all through a partition, and then found the majority dead. See [agreement.md](agreement.md) |
| 104168 | No healthy rank evicted | A cut healed as a rank began a 2 s pause, and the minority's accusation of it was upheld |
| 167072 | Survivors go on | No majority was declared while deaths were still being confirmed |
| 1711, 5267, 3011 | 10 s | The one member that watched the culprit failed or paused too |
| 2665, 82263 | 10 s | A member that never had the group was given up late, or not at all |

The test itself was wrong in these, and was corrected: it demanded that a revocation cross a partition (141348), took a
failed split for a revocation (69499), faulted an evicted rank for errors in its other groups (50278) and for finding that
the rest had exited (3421), let two ranks make the same wrong call (29005), dated causes after their effects (4494, 22465),
and called endless rebuilding a hang (11119).

## A second opinion on those corrections

By somebody who did not make them, against the promises. None hid a bug of the engine; four were laxer than they had to be.

| Seed | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| 141348 | Yes: a receive from a live rank has no deadline, and news cannot cross a partition | It was not: a cut the other way, or one that healed at once, also lifted the deadline. Now the cut must block revoker to waiter, and if it heals within 10 s the news is due from then |
| 69499 | Yes: a rank whose split failed has no group to revoke | It was not: such a rank excused errors between any two others. Now only in waits that need it |
| 50278 | Yes: a rank that is out gets errors everywhere | It was not: it sufficed that the rank *could* be out. Now no later collective or vote of that rank may succeed |
| 11119 | Yes: each call returned, and no promise says that a rebuild cures a link | It was not: endless rebuilding passed whatever its cause. Now a broken link must have spanned several generations |
| 3421 | Yes: a rank that has exited is confirmed dead | Yes. Only a judge that may itself be stopped is excused, and two decisions still fail the run |
| 29005 | Yes: two ranks of two that make the same wrong call agree | Yes, but two who err alike in a larger group are no longer tried. Restoring that would change old seeds |
| 4494, 22465 | Yes: the observer's clocks were out of order | Yes. Causes move earlier by one turn, which only shortens deadlines |

Also sound: no reset crosses a cut (with 69499), and the bound on turns. Letting some applications rebuild without agreeing
widened the workload, but changed what earlier seeds run.

My own first oracle for 11119 wanted the broken link in the last group. Seeds 1000001772 and 1000005702 showed that one of
its ends may have been evicted just before, so I widened it. A third reader found the widening right, but the result
lax: a link that broke in the last group counted for every earlier one with both its ends, and two groups of thirteen were
enough. Now it counts only for groups that it overlapped, and those must be more than half. All the seeds cited here pass.

## Black holes

From seed 1,000,000,000 on, a link may swallow TCP, one way or both, while datagrams pass. Lower seeds draw what they drew.
It may evict nobody. Of the first 4,000 such seeds, 9 failed for it (simulated; the table gives the last four digits).

| Seed | Broken promise | Cause | Cure |
|---|---|---|---|
| 3849 | No hang | Both ends held their frames back behind an older group's, so none was overdue | Soundings: a stalled call keeps one empty frame on its way to each rank that it awaits |
| 1790 | 10 s | One hole closed after 6 s, and only then did the plan reach the next | Soundings |
| 3262, 3781 | 10 s | Any frame of the group restarted the wait for an overdue one | Only the beats in which frames arrive are discounted |
| 5263, 8673, in a later run | 10 s | The wait for frames began only when a long silence ended | The silence counts |

Soundings at first hung dozens of seeds: their progress on one lane hid a loss on the other. Each lane and direction now has
its own timer. Seeds 1,000,000,000 to 1,000,009,999 then passed but for 1000000273, since mended; the slowest error took 9.22 s.

## What remains

One broken link evicts nobody, and can spoil every rebuilt group (11119).

A black hole goes unnoticed while other frames of the group reach its receiver in every beat, since that is also how
waiting for a connection looks. No workload here does that. For a single link the oracle long counted the
10 s from when all had entered the call. It now [counts as the promise does](bugs/lenient-oracle.md).

## Small tables

From seed 5,000,000,000,000 on, ranks also make neighbourhood collectives of every kind, send-and-receives, partitioned messages, floods of up to 64 messages
that are received in any order, and up to eight copies of a group at once, by duplication or muster. `make soak TABLES=small` cuts each size that the two
`limits.rs` of the engine write as `table(usual, small)` to a few entries, under the same oracles.

- The new calls found [two bugs](bugs/sendrecv-kept-its-error.md), and a third, since mended: a muster heard of a member that had left only by way of the ranks between.
- With room for four notices, errors took up to 75 s, since the view shows a table's worth every 2 s. So that turn is cut too, to 100 ms.
- `KEPT_NOTICES` is not cut, because a notice that finds no room waits for another to expire. With 8 of them, 64 of 800 seeds had a late error, and none hung.
- No seed makes an intercommunicator or rejects a call that makes a group, so their tables are not filled. The channels' tables are not in the simulator.

## A soak of every small family

Simulated, on fresh seeds. Most ran on the engine of 6c52c33, 23,000 on 63683f0, and 10,000 on 0acc458. The rates were measured on 5 cores of a busy machine.

| Family | Seeds | With small tables | Seeds a second |
|---|--:|--:|--:|
| Plain | 6,000 | | 280 |
| Every call | 5,000 | 2,000 | 100 |
| Weather | 2,300 | | 11 |
| Overlaps | 22,000 | 24,000 | 105 |
| Exchanges | 5,500 | 47,000 | 130, or 85 with small tables |

Five failed.

| Seed | Failed with | Outcome |
|---|---|---|
| 5000360014241, small | A hang | [Mended](bugs/wildcard-missed-a-miscarriage.md) |
| 2000310001159 | An error after 11 s | [Mended](bugs/late-entry-restarted-soundings.md) |
| 5000320008873, small, and 5000350000539 | An error with no cause, and a late one | [The oracle asked for more than is promised](bugs/lenient-oracle.md) |
| 5000330013723, small | A node sent 1,310 packets in 5 s, where 1,276 are allowed. Over half were answers to pings | Traced, and not mended: see below. It passes at 63683f0, where it is another run |

In that last run a link stayed broken, and some 20 notices were alive where the view shows 4. A rank takes one that has made way for one that was dropped, and announces it anew.
That pushes out another, so node 0 passed on 209 renewals in 5 s, and nearly all its pings and answers carried or took one. With the usual tables a notice makes way only behind 4,096 others,
and 20 times more slowly. It [feeds itself](bugs/renewed-notices.md) then too.

A second soak ran the families that the first left out. No seed failed.

| Family | On 0acc458 | Once [a lost duplicate is closed](bugs/wildcard-missed-a-miscarriage.md) |
|---|--:|--:|
| Plain | 7,893, and 9,261 with small tables | 1,113 |
| Black holes | 3,833 | 517 |
| Lending | 3,649 | |
| Every call | | 653 |
| Weather | 376 | 50 |
| Many nodes | 46 | |
| Exchanges | 3,333 | 2,615 |

Of 16,177 more exchanges with small tables, after that fix, seed 5000420012563 broke the packet budget in the same way: 182 renewals of 9 notices in 5 s, beside lasting black holes.
At 0acc458 it is another run, and passes.

At 6c52c33 the tests of `make large-simulations` passed, but for [one](bugs/swamped-node.md).

## Finalizing is judged by order

Seed 2455 failed with "finalizing succeeded, though process 0 had neither finished nor been left out". In one turn, process 0 spent 10 µs on its last calls, began to finalize and
signalled the last barrier. Process 1 had the next turn, at the time at which that one had begun, and saw the counter. So by the two clocks it had ended 10 µs before
process 0 entered. The oracle now compares the order in which the two really ran. That also catches a late entry whose clock is behind, which it used to miss.
Hiding a counter until its writer's time would be truer, but would change the course of the seeds that are cited.

## Planted bugs

At 6c52c33 all ten patches were caught, once two had been made to apply again. Of seeds 0 to 199, no-epoch-check failed 89, no-signature-check 9 and silence-is-death 13.
The old rule of eviction, communicator-evicts, failed 49 of the first 500 seeds with overlaps. The other six failed the agent's tests of races and votes. What follows is older.

`make planted` applies each patch of `crates/sim/planted` to a copy of the tree, and runs seeds 0 to 999, which pass without it.

| Patch | Failing seeds | The first | What it shows |
|---|---|---|---|
| forgotten-proposal | 2 | 352 | Two decisions |
| no-epoch-check | 361 | 1 | A hang |
| no-majority | 37 | 0 | Two decisions |
| no-signature-check | 48 | 25 | A hang |
| silence-is-death | 61 | 18 | A healthy process is declared failed |

Three more patches bring back real bugs of the agent: accepted-without-ledger, ageless-heartbeats and stale-accepts (now no-margin, since
[the job's votes](bugs/crossed-evictions.md) guard against that by their margin). They
were found in far longer soaks, and none of these 1,000 seeds shows them. A seed that does would not last, since any change to the
protocol changes what a seed does. So each has a test in `crates/agent/src/tests/races.rs` that arranges its order of
events, and `make planted` turns to those when the soak passes. There is no patch for checksums any more: the transport checks them,
and its own tests damage payloads.

Earlier, each of these was put into the first engine by hand, and run on seeds 0 to 2,999.

| Bug | Failing seeds |
|---|---|
| Half of a group is a majority | 164 |
| An accepted proposal is ignored | 53 |
| A frame of an unknown epoch goes to the world | 184 |
| New groups reuse an epoch | 1,300 |
| No checksum | 38 |
| No sequence check | 29 |
| Loans are not recalled | 3 |
| Silence of 10.5 s | 595 |
| No refusal after an error | The run livelocked, which is why turns are now bounded |
| A process's own pause counts as others' silence | None, which is why a suspension of the whole job has its own test |

**Not modelled.** The cap on connections, restarted nodes, a pause in the middle of a pass, and agreement on a sub-group.
