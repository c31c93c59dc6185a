# What the proof still misses

**The question.** Which of [the misses](proof-of-recovery.md#what-it-cannot-see) could no check see, and so are not promised? And could one rule close the others?

All runs are of [one model](../tests/known/check_misses_forgotten_state/model.c) on three emulated nodes: 20 steps, with a commit after every fifth (measured).

## One rule in place of four

Today a job rehearses if its record is short, an array stood still, a spare has no record, or a rank lagged. [A patch](whole-interval.patch) asks instead that one check in a job's life cover a whole interval on every rank. It is 70 lines shorter.

| Model and fault | Today | With the patch |
|---|---|---|
| Forgets what acts in each interval's last step; crash after step 8 | 6021 for 6030 | Refused |
| The same after step 13, when only the last interval is left | 6018 for 6030 | The same, with a warning |
| Forgets nothing, and appends a record just before each commit; crash after step 7 | `5 10 15 20` | **`5 10 15 15 20`, with status 0** |

It trades one wrong answer for another. The appending model breaks the rule that output be repeatable, but today it suffers only from a fault between its write and its commit, and with the patch from nearly every job's first fault.
It also adds an interval to that recovery. Not adopted.

Going back to the checkpoint before, while the latest is unconfirmed and has no record, has the same flaw, and does nothing for a model that waits for each commit. It was not built.

## What a replay would see

A *probe* computes the interval before the checkpoint again, leaves no trace, and compares its arrays with the checkpoint's. To try that, one job ran to the checkpoint, and two more resumed from the one before. These are rank 1's values:

| The forgotten state | The checkpoint | Two replays | Seen? |
|---|---|---|---|
| None | 1000 | 1000, 1000 | Right |
| Changed once, and the fault came right after a commit | 1008 | 1003, 1003 | Yes |
| Acts late in the interval | 1003 | 1002, 1002 | Yes |
| Always acts, and the fault came after the last commit, or the job stopped there | 1620 | 1570, 1570 | Yes |
| Only one rank has it, which may be lost | 1055 | 1030, 1030 | Yes |
| Was set in step 2, and is first read in step 17 | 1000 | 1000, 1000 | No |
| Is a sum that only the result takes in | 1000 | 1000, 1000 | No |
| Is an array that has moved, and whose old memory varies | 21480 | 22168, 23079 | No: a timer does the same |

**So a fix is left for the first four, and they stay a known wrong answer.** After a fault a probe needs neither a second process nor twice the memory, as was first thought, since every model is dead by then. It is one more pass.
It needs the checkpoint before the confirmed one, also on disk. Above all it needs drafts for all that a step writes, by MPI and by commands too, which all ranks see alike. Today's drafts are private to a rank, and end with the set-up. That was not built.

One interval would still miss a forcing that is read once a day with commits each hour, which a longer replay would see. State that reaches only the output would need the drafts compared too, time stamps apart.

**The last three cannot be told.** Up to the fault, their protected arrays, messages and output are those of a right model with a scratch variable, or a timer. So any replay agrees, even one from step 0.
Only the steps to come tell state from scratch, and the only processes that had the value are dead. They are [not promised](../tests/known/state_that_has_yet_to_act_goes_unseen).

That holds for a moved array only while it is in no message. One that is sent, as a field's halo is, gives other bytes than before the fault, and the same in every fresh pass. So it [stays a known wrong answer](trial-of-blind-spots.md).

## Right models that stay refused

- **Unset cells** that are copied into a protected array differ steadily after a restart, as forgotten state does. Only the steps to come show that nothing reads them.
- **An HDF5 file from before the loop** has ids that cannot be moved to the old file. A mend must turn each `H5Fcreate`, `H5Gcreate` and `H5Dcreate` of a repeated set-up into an opening. It was not tried.
