# The record, at commit 71ee9c5e

A model that wrote none of the code, but for [two mends](trial-of-the-defaults.md), listed what the brief and the manual promise, and held records of the release install against that.
**No call gave a wrong answer, and no message or confirmed checkpoint was lost.** One error was late in a known way, one finished job got a false failure, and one bar of speed was missed.

"Held" covers only what was tried. All jobs ran on six cores of one machine, beside the full tests, at a load of 40 to 550. The programs of the first five rows are not in this repository.

| Source | What it is | Result |
|---|---|---|
| *Record* | 40 jobs of 3 to 13 processes on the kernel's network, with [the trial's program](trial-of-the-defaults.md#what-held). Each rank records every call, and a digest of each message of a burst that it sent or got. 23 jobs had links that were declared slow, so that they compress, and 9 had threads. Times have 1.5 s of slack | 105,820 calls, with 204 cuts, 101 pauses and 19 kills. The checker objected to one job: see the idle spares below |
| *History* | 73 scenarios on the kernel's network, with another load and judge, and no slack | 1,052,676 calls and 31,826 errors. 72 held |
| *Testbed* | Sums on six layouts and the tidal model; 18 jobs with a fault | 8 of 8, and 17 of 18 |
| *Loop* | 10 resilient forecasts with 59 faults, each step compared with a serial one. 16 drains with no disk, in which a node or rack is lost | 10 of 10, and 15 of 16 |
| *Probes* | 19 jobs of the record's program amid resets and damage, of which 3 use MPICH's ABI and 3 `ofi:tcp`. 38 short checks | All held |
| *Audit* | 19 seeds of [the audit](../tests/audit/README.md), with the default settings | All held |

## Each promise

Counts are the record's checks and jobs, unless another source is named.

| Promise | From | Verdict | Evidence |
|---|---|---|---|
| Success gives every rank the exact result, also on uneven nodes | Brief | held | 23,363 in 40 |
| Sums have the same bits on any layout | Brief | held | 4,753 against the tree in 38. The testbed had one digest on six layouts |
| `MPIX_Exact_sum` is exact, whatever the ranks | rules.md | held | 4,037 in 36, and a probe on 1, 2, 6 and 7 ranks |
| Ranks that disagree all get an error | promises.md 1 | held | Only three seeds of the audit, and four bad exact sums |
| Messages arrive once, unmodified and in order, or as a prefix | Brief | held | 324,960 in 36 |
| Damage and resets cost only time | promises.md 2 | held | The probes, two seeds of the audit, and the history's `damage` and `resets` |
| Unasked-for messages take bounded memory | promises.md 2 | not checked | |
| A changed pending buffer gives the original or an error | rules.md | not checked | Only forked children changed theirs, which did no harm |
| A fault never costs a right answer; no old data reaches a new group | Brief | held | 86,433 in 40 |
| An error within 10 s of a crash, a pause or a cut | Brief | held | 52 in 11, 65 in 6, and 235 in 18. In the history and the testbed too, but for the next row |
| The same while other members compute | promises.md 3 | **broke** once | `MPI_Intercomm_create` failed after 10.6 s in the history, as its late leader entered. [Known](../tests/known/connection_waits_for_a_late_leader), and a limit of the promise |
| The same for several faults, and for calls that make a group | promises.md 3 | held | 339 in 21, and 48 in 9 |
| The same on 1,000 nodes | promises.md 3 | not checked | |
| The error names the call and the culprit | README | held | 306 in 22 |
| No collective succeeds unless all entered it | promises.md 3 | held | 6,448 in 40 |
| Groups with no failed member carry on | promises.md 3 | held | 3,616 in 14 |
| No fault, no error; a short pause or a suspension only delays | promises.md 3 | held | 40,843 in 40, and 21,703 in 9 |
| Data goes round a broken link | README | held | 5,696 in 10. The testbed's miss is below |
| A node that passes no data is left out | by-hand.md | held here, **broke** before | At 63481701, [with 48 open files](bugs/repairs-take-the-checks-file.md). Not mended |
| Only a certain deadlock is an error | diagnosing.md | held | 24 legal long waits ended well, and a real deadlock was found |
| A failed rank stays failed | promises.md 3 | held | 37 in 14 |
| A restarted node never answers as its former self | Brief | held | The history's `restart`, and two seeds of the audit |
| After an error the group refuses collectives | Brief | held | 72 in 8 |
| Nothing hangs for ever | Brief | held | 97,376 in 40, but see the idle spares |
| Buffers are not touched after a call | rules.md | held | 279 in 40 |
| All who go on get the same group, on one side at most | promises.md 4 | held | 387 in 40 |
| Agree gives all the same flag | by-hand.md | held | 3,161 in 40 |
| Agreements return within 30 s | promises.md 4 | held | 18,430 in 40. The history's slowest took 24.4 s |
| Nobody healthy is left out, not even by an outage | promises.md 4 | held | 51 in 19, and 4 in 4 |
| Status 0 means that the job has finished | promises.md 4 | held | 273 in 40 |
| A job that has finished has status 0, also without its reserve | design/moves.md | **broke** | It held in 381 checks. But [a drained node that freezes](bugs/frozen-drained-node.md) gives 137, with right results. It does so at 63481701 too. Not mended |
| The default handler ends the job with one report, and nothing is left | promises.md 4 | held | Three seeds of the audit and a probe. Leftovers were looked for in all 40 |
| Strangers change nothing | promises.md 5 | held | Only two seeds of the audit |
| Synced data is in the file, and a left-out rank does not spoil it | promises.md 6 | held | 2,261 in 21, and 125 in 21 |
| Windows: locks exclude, and accesses are exact or fail | windows.md | held | 4,112 in 25 |
| The loop outlives lost nodes, on the same bits | recovery.md | held | The 10 forecasts, and the Fortran example through a kill, a pause and a cut |
| A confirmed checkpoint outlives one node or rack | promises.md 6 | held | The 16 drains. It [broke at 63481701](trial-of-moves.md#a-second-trial-a-move-could-lose-a-confirmed-checkpoint) |
| A killed job resumes from disk on another layout | loop.md | held | 6 probes |
| `--restarts` restarts an unchanged model | recovery.md | held | One probe |
| Forgotten state is noticed | recovery.md | not checked | It is [known to be missed](../tests/known/check_misses_forgotten_state) at times |
| Data outlives a loss of power; old releases' checkpoints resume | promises.md 6 | not checked | |
| Python, Rust, Slurm and RDMA; all figures of speed and memory | README | not checked | |

## Three objections, traced

- **Idle spares** were still waiting 75 s after a node had lost power inside `MPI_Finalize`. The working ranks had their error in 7.1 s. The manual has spares wait 30 s beyond `SHOAL_OUTAGE_DEADLINE`, and with that at 20 s they ended after 50 to 52 s, in 3 runs of 3.
- **The testbed's cut link among 20 ranks** must end on 300 calls in 3 s. In three more runs it made 76 to 155, and 8c0cde75 made 58 to 196 in turn with those, at a load of 500. No call failed, and the longest took 2.7 s. The bar stays missed.
- **The drain that failed** is the status 137 above.

The testbed's poor networks, which take up to 2,048 ranks, were not run for this record. A larger sample of the audit was stopped to make room for the tests, and gave no result.

## Again at 118f3009

Three small changes of the library followed: to the keepers' gather, to the watch on freed arrays, and to the datagrams' cipher. These parts were repeated on that release install, on three cores, and **all held**:
8 scenarios of the history with 146,331 calls, 5 jobs of the record's program, 6 drains with a killed node or rack, and the 13 probes that are not about deadlocks. Those include the restart, the Fortran example and the resumed jobs.
The rest was not repeated. A first try ran on a half-copied install, in which no program could be linked.

The testbed's poor networks were then run once on that install, on a quiet machine, and **6 of 6 held** (emulated). Among them were a transpose and a rebuild on 128x16, and a tenth of the packets lost on 200x2.
