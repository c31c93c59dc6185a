# A trial of the proof's blind spots, and of checking a job that resumes

A model that wrote none of it read [the list of what cannot be told](blind-spots.md), [the check of a resumed job](resumed-jobs.md) and their code.

## What is not promised

| Claim | Verdict |
|---|---|
| State that no step before the fault has read | **Holds.** A right model with a scratch variable makes the same calls, with the same bytes. Even a comparison of all memory would refuse that one too |
| A sum that only the result takes in | **Holds,** for the same reason. Nothing exists afterwards to compare the result with |
| Memory that an array has left passes for a timer | **Too wide.** It holds for the test's model only because that never sends its array |

With an allreduce of that array in each step, step 10 sent 1000 before the fault and 14936 after it. The job warned, and ended with status 0 on 47811 for 6000 (measured).
That value comes from the checkpoint, so every fresh pass sends it. A steady difference from the record is just what the proof refuses in a protected array, and a digest of messages would show it.
So the sentence is gone from the promises, and the case is back among [the known wrong answers](../tests/known/check_misses_forgotten_state). It was not mended.

## The code, by reading

| Weak place | Verdict |
|---|---|
| A model and its keeper both write `steps-RANK`, with no truncation | A mix fails the checksum, and the job resumes unchecked. No image is touched |
| A record of another pass lies beside a checkpoint of the same number | It can cause only a rehearsal, never a refusal |
| Only some ranks have a record | All agree on whether to check before any does |
| A resumed model with a timer rehearses, with no fault in its own job | It repeats a few steps and their output, which the manual says |
| The new tests need a record, whose budget is a share of the time | Short intervals draw on a fixed grace, so load does not take it away |
