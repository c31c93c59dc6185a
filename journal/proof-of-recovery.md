# Each recovery proves itself

**The problem.** A model that forgets to protect something ends on wrong bits after a fault, with status 0. A first port of MITgcm forgot two variables. A model that read on in its forcing gave 720 for 1395.
Once every rank starts afresh, a survivor's memory no longer hides any of that. [The design](../docs/design/proof.md) says what was built.

## The options

| Way | Sees | Why it lost, or won |
|---|---|---|
| **Replay:** go back to commit n - 1, compute n again, compare | A whole interval, wherever the fault came | It runs the model behind a confirmed commit. The prototype turned the records `10 20 30 40` into `10 20 20 30 40`. To leave no trace needs a private copy of the file system for a model that may rename, truncate and read its own output. Not built |
| **Hashes of the messages** after each commit | What reaches a message before the fault | Calls cannot be paired: the first pass gathers its output after the commit, and a fresh one broadcasts its set-up. Buffers that are only partly filled hold old data in one and zeroes in the other. It misses state that stays on its rank, and costs every message. Not built |
| **Repeat the interval after the next commit** | State that changes all the time | It misses state that changed once before the restored checkpoint, and commits a wrong state first. Each recovery costs an interval, and repeats what the model writes just before a commit. Kept as the fall-back, and as `--rehearse` |
| **Digests of the protected arrays** after each commit | What reaches a protected array before the fault | Chosen. It repeats nothing, judges before the next commit, and names an array. The model's own counter pairs the passes |

## What went wrong on the way

- **Two fresh passes that agree prove little.** With two senders and one wildcard they agree half the time. With 6 passes and random delays, the test of wildcards still refused a right model in its third run.
  Now 8 passes must agree, and if the record is short the last two run on to the commit, where they have been through many more races. The cost falls only on a job that is about to be refused.
- **The first change of a counter can come before any work.** `do step = first, last` counts up first. With a halo exchange after the restore and a reduction after the commit, that refused a right model.
  At the first change an array now counts only if the first pass had changed it.
- **A program that ignores error codes spoils the record.** It steps on with garbage until its keeper ends it, and the fresh pass was held to that. Now it takes no look once a call has returned a fault, and its communicators are revoked.
- **A record is a file in memory, and so obeys `ulimit -f`.** A failed write ended the job. It now only ends the record.
- **An array that stands still matches, and proves nothing.** A tester read a forcing only in every tenth step, packed the state only before each commit, and forgot something only on the node that was lost. Each was wrong with status 0.
  Now every array that changes in the interval must have been seen changing, or a rehearsal follows. That costs one more start in a job's life for a model that, say, protects the length of its output just before each commit.
  Rehearsing after every recovery would be simpler, but would repeat an interval and its output for every model.
- **The only counter may be what goes wrong.** Looks that pair by its value then never pair. Its array is now compared after as many changes.
- **A fresh pass that lags by a step matches at every even look.** That is a model which swaps a protected array with one that is not, and commits after an odd step. The first look differs, but only the last counted.
  An earlier difference now stands if the record's array has not changed since, because nothing can then have overwritten its cause.
- **The first call after a step is not always the same call.** A monitor that counts from the start of the process put it at another place in the step, and a right model was refused. Looks now pair only in calls of one name.
  Return addresses would tell more calls apart, but compilers copy loops, and in Python all calls have one.
- **A table of 20 timers turned the whole check off,** and a double that was protected as bytes passed for padding, since 720.0 and 1395.0 both begin with a zero byte.

## Traps that were seen beforehand

- **A model that commits at the top of its loop** commits the restored state again at once. That commit is no place for a verdict, so the record is carried over to it.
- **An array that is named again may be elsewhere between commits.** The old address may hold anything, and not the same after a restart. Such an array can pass a look, but can fail only at a commit.
- **The main job has a transpose in flight at every step.** So it is not enough to look only when no request is active. The library notes where each request writes, while it watches.
- **A step's number may share a structure with a sum that goes wrong.** The structure as a whole would then never match, and nothing be compared. So counters are words, not arrays.
- **A sum of the values cannot tell rounding from an error** in a field whose land points hold 1e36. The digest sums the bits instead, which measures in units of the last place.
- **A clock cannot keep the budget.** On a busy machine it charges the record for the time that others had the core. Costs are reckoned from the counts of calls and bytes.

## What it costs

Measured with [resilient_steps.c](../bench/resilient_steps.c) on 32 cores with emulated nodes, in three alternating runs. Each figure is the mean step in microseconds, commits included.
The host disturbed the first run of the new build, which is the first figure in its two columns.

| Layout, steps in an interval, state of a rank | 534e97cc | `SHOAL_PROOF=off` | On |
|---|---|---|---|
| 1x24, no commit | 7.10, 6.55, 6.32 | 11.80, 6.86, 6.59 | 9.54, 6.76, 6.76 |
| 1x24, 200, 64 KiB | 11.09, 11.20, 10.00 | 11.04, 10.27, 11.00 | 11.52, 10.88, 10.62 |
| 8x3, 200, 64 KiB | 64.0, 57.3, 55.7 | 66.6, 54.4, 51.5 | 97.6, 56.0, 54.5 |
| 1x24, 200,000, 48 MiB | 8.33, 7.42, 7.11 | 10.76, 7.24, 7.38 | 7.95, 7.54, 7.83 |

The release's own runs differ by 12 to 17%, so these cannot show that the cost is under 2%. In the quiet runs the proof cost -3 to 6%, and 3 to 6% in each of the last two rows.
In the last row, which runs for 6 s, that fits the records that the first three commits get whatever their size. That cost comes once in a job. A bound on the size would remove it, and has not been tried.

## What it cannot see

- State that never reaches a protected array, such as a mean that only goes to the output. None of the four ways sees that unless it is sent.
- State that acts only later than the fault came, on an array that changes in every step anyway, such as a forcing that is read once a day. `--rehearse` covers two whole intervals.
- State that changed once, before the checkpoint, if the fault left no record. The rehearsal that follows compares two passes that both lack it.
- State that only the lost node's ranks had, and that changed once, before the checkpoint. Their records went with their keepers.
  If it changes all the time it is found: the first such recovery of a job is rehearsed, unless an earlier check had every rank's record. That costs one start in a job's life.
- Anything, if the fault left no record and the run ends before a rehearsal. Starting again at the end would write the results twice, so Shoal only warns.
- A new job that resumes one which had stopped at its commit. Such a chain repeats no step today, and a rehearsal would. Give one of them `--rehearse`.
  [Other resumed jobs are checked](resumed-jobs.md).
- A model whose large arrays differ from run to run, and the differences that are excused. Each prints a warning.

[What is left, and why](blind-spots.md) sorts these by whether any check could see them.

## A rank that lagged

A sweep of 7 faults, 6 shapes of loop and 3 mistakes found 3 of 126 jobs wrong, each after a crash one step past a commit (measured). The forgetful rank's record ended before its state had acted, while another's went on, and an array counted as tried once any rank had seen it change.
Such a rank now counts as one without a record, which costs a job at most one more start. Those three jobs are refused.

The first form of that passed 348 of the 349 tests of recovery, the two with 100 crashes among them, at loads of 50 to 250. In the other, rank 0 crashes at a commit while the rest run on to the next, and appends to a pipe. It was now rehearsed in 25 runs of 25, and wrote ten records twice.
But its only array is the same on all ranks, before and after, so the others' records had compared it. Such an array no longer counts. A model with arrays of its own that appends does get records twice there, as it always did if its ranks wait for each other.

That cannot make the tests that expect no further start depend on timing. A rank needs only its first look, at the start of the second step. The crashing rank has finished that step's reduction, so all ranks have taken that look. The budget always covers two.

## Trying to close those

| Kind | Design | Result |
|---|---|---|
| An array has moved, and its old block has a new owner | During a check, see the program's `free`, and each `realloc` that moves a block. At first any `realloc` counted, which refused a right model. Refuse a freed array that stands still, or whose difference would be excused | Built. A model of 20 steps gave 31607 and 1000 for 2000, and is now refused. One that gets the same block back still passes. It costs a system call for each `free`, from a recovery until its next commit |
| The same, but nothing is freed, as with static arrays | None. A place that the model has left, and that varies, is a protected timer beside state that reaches no protected array | Cannot be told |
| A job that resumes | Rehearse two steps after its first commit: [one line](rehearse-on-resuming.patch) | Built, and not adopted. See below |
| State that acts late in an interval | Rehearse a whole interval after a job's first recovery | [Built, and not adopted](blind-spots.md). That recovery would repeat an interval more, and a forcing that is read once a day still escapes commits that come each hour |
| A fault just after a commit, or after the last | A check after the fault cannot help, since every process that had the state is dead. Only replay, or a rehearsal before any fault, has something to compare | Not built. A rehearsal by default would refuse models that run right without faults, and repeat output in every job |

**Rehearsing on resuming** refuses a model that reads on in its forcing. But it repeats two steps in a job that has met no fault, so a chain of jobs that appends to a series, and is right today, would get records twice with status 0.
It also refused a right model whose array grows in the resumed job, and five aborted jobs of one commit each left five checkpoints, since each kept its origin for a check that never came.
[The safe form](resumed-jobs.md) rehearses only if the job differs from steps that the earlier one had made.

## Whom it refuses wrongly

Each of these does compute other protected arrays after a restart, always the same ones, and needs `SHOAL_PROOF=off` or a small change:

- A model that is meant to, as when it takes one Euler step to start a leapfrog.
- One that copies cells which it has never set, and never uses, into a protected array: `u = unew` with unset corners. A fresh process finds zeroes there. No digest can tell that from a forgotten array, so the error names this cause too.
- One whose wildcards matched in another order the first time, if delays of 250 ms cannot bring that about again. [The trial](trial-of-the-proof.md) has the case.
- One whose first call in a step is sometimes at another place, under the same name, and not at the same steps after a restart.
