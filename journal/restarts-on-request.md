# Restarts only after a fault, or on request

**The problem.** A model that breaks a rule of the loop is right for as long as nothing fails. [The default move](moves.md) restarted it anyway, and [changed its answer](bugs/default-move-changes-the-answer.md).

| Option | Why it lost, or won |
|---|---|
| Cut appended output back before a move | It mends one of the two cases. A sum that reaches only the output cannot be seen by any check |
| Move only once a rehearsal has passed | A rehearsal is a restart too, and misses the same state |
| Name the node, and move on request | Chosen. A job with no fault is never started again, unless it resumes and differs from its record |

What a move gained, as [measured before](moves.md), now takes `shoal drain` or `SHOAL_REPLACE_SLOW_NODES=on`.

## Asking first

A move kills the only processes that can go on. So it is refused if steps have read a pipe lately, or ever where their rank would leave, or if a file that the pass has read or loaded has a new inode, size or time.
That is coarser than the recovery's own test, so `touch` is enough to refuse a drain. A failure on the new node alone needs no question, since the ranks then go back.

## Every warning and setting, read again

| | Can it end wrong with status 0? |
|---|---|
| The node that slows the job | No. Nothing is done |
| The model is not deterministic | Only in an array that was seen to vary. That hides forgotten state in the same array |
| Other values than the earlier job had | It is now an error |
| The run ended before the recovery was checked; a rehearsal could compare nothing | Yes, for a model that breaks the rules. Nothing has been seen, and to fail would refuse every right model that has a fault near its end. It is [a known issue](blind-spots.md) |
| Nothing was rehearsed | No. Nothing was restarted |
| `SHOAL_PROOF=off`, `--rehearse`, `SHOAL_REPLACE_SLOW_NODES=on`, `shoal drain` | Each is a request. The last three restart a model, and so need its rules kept |
