# The fault simulator

**Problem.** The promises cover several faults at once, and faults during a rebuild. The windows that matter last
microseconds, and each real run with a pause costs half a minute.

**Design.** The production engine runs on virtual time, from one seed. A fault follows a *cue* (a call, an error, a vote,
a decision) after a delay whose logarithm is uniform. A process's clock runs ahead by the work of its turn, so a kill can
fall between two sends of one pass. A buffer that has been given back panics when touched. The observer names groups by
itself and trusts none of the engine's names.

**Figures** (simulated; the wall time measured on 32 busy cores). Seeds 0 to 99,999 pass in 64 s: 165,958 faults,
646,715 errors, 81,618 recoveries. The slowest error took 9.27 s.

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
| 167072 | Survivors go on | No majority was declared while deaths were still being confirmed |
| 1711, 5267, 3011 | 10 s | The one member that watched the culprit failed or paused too |
| 2665, 82263 | 10 s | A member that never had the group was given up late, or not at all |

The test itself was wrong in these, and was corrected: it demanded that a revocation cross a partition (141348), took a
failed split for a revocation (69499), faulted an evicted rank for errors in its other groups (50278) and for finding that
the rest had exited (3421), let two ranks make the same wrong call (29005), dated causes after their effects (4494, 22465),
and called endless rebuilding a hang (11119).

## What still fails

Seeds 106960, 151659, 153639 and 160146 were decided twice. A rank computes, or is paused, all through a partition; the
other side goes on, finishes and exits; the rank then finds them all dead. It cannot tell that from their having been killed,
after which it must go on. Either "all absentees are dead" needs recent contact, and then a job that loses half its ranks
during a long computation cannot recover, or the promise needs this exception. The oracle is left strict.

One broken link between two nodes that do not coordinate evicts nobody, and can spoil every rebuilt group (11119).

## Planted bugs

Each was put into the engine by hand, and run on seeds 0 to 2,999.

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
