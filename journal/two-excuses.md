# The check has two excuses

**The problem.** [The check](proof-of-recovery.md) had an excuse for each right model that it had once refused, and [each let a wrong one through](bugs/check-excuses-what-it-has-seen.md).

| Excuse | Now |
|---|---|
| The array varies between fresh passes | Kept, whatever its size |
| A large array varies, so all are excused | Gone |
| Bytes that could be padding | Gone. They are excused once they vary |
| Rounding in a race | Taken out, and put back. On a busy machine eight fresh passes of an OpenMP sum agreed with each other and not with the first, and `sums_over_threads_and_wildcards_end_no_job` failed |
| A scalar that stood still the first time | Gone, but for an integer that the set-up has changed |
| An array that only the code after the commit has written | Gone. That may as well be a halved step size |
| The record is an earlier job's | Gone. It is copied to the keeper, and treated like any |

## Cells that only the set-up has written

The record has only digests, so cells cannot be compared. Digests of blocks were rejected: a halo has a cell in every row, and so in every block.
But the fresh pass knows the checkpoint. It copies a suspect array at the end of the set-up, puts the saved value back into each cell that has stood still since, and digests that. The record costs no more.

**Where the set-up ends cannot be seen.** `restarts += 1` after the protects, and `if (first) size /= 2` at the head of the first step, look alike. Call sites do not help, since both precede any call, and Python has only one site.
So the excuse is for two shapes only: a single integer, and cells of a field whose other cells the steps change. A real scalar, a structure, and [an array that is cleared](bugs/check-excuses-a-wipe.md) after its restore are refused.
A first step that changes such an integer before its first call, or a field's cell that no later step writes, still passes if that has not spread.

**A wrong guess.** The first form took the old values from the image. A loop that begins with a commit saves the set-up's cells into the next image, and was refused. The record now carries them over.

## Monitors

A call's place on the stack tells a monitor's reduction from the step's. An earlier try had rejected that, since compilers copy loops. So a place that differs only voids a look that differs, and only within one build.
