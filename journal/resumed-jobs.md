# Checking a job that resumes

**The problem.** [The proof](proof-of-recovery.md) kept its records in the keepers, so they died with the job. A forgetful model that lost a node, had no spare and was resumed ended on wrong bits with status 0.

## The options

| Way | Result |
|---|---|
| Always rehearse after the first commit: [a patch](rehearse-on-resuming.patch) | A chain of jobs that meets no fault writes records twice. Not adopted |
| Rehearse if a mark says that the earlier job had stepped on | Every right job after a pre-emption repeats two steps, and state that acts later escapes. Not built |
| Store the record beside the checkpoint, and refuse a job that differs | People change an input and resume, or get other processors. Both are valid, and differ in every fresh pass, just as forgotten state does. Not built |
| **Store the record, and rehearse only if the job differs** | Chosen. A right model with the same inputs repeats nothing. A rehearsal has both passes in one job, so it refuses only for the model's own fault |

The rehearsal is as long as the difference took to show. With two steps only, a model that forgets something in the fourth step of each interval passed.

## On disk

Each rank writes `steps-RANK` in the checkpoint's folder: after two steps, so that a job which is killed whole leaves one, again at the next commit, and in a rescue.
It is not synced, and has a checksum and a format number. One that is missing, damaged or of another release is ignored, so the images and the mark are as they were, and versions 1 and 2 resume unchecked.
A checkpoint does not wait for it to count, but the next write does, since a folder that gains a file as it is removed would stay.

**The cost** is a second small file for each rank and checkpoint on disk, which is one in ten minutes by default. It was not timed on a parallel file system.
Gathering the records on one rank would save the files, but is about a gigabyte at 196,608 ranks (reckoned), and a rescue cannot send.

## Traps

- **A job that stops at its commit must leave no record.** A Fortran loop counts once more as it ends, and the output that follows may change a timer. So a record counts only from two changes of a counter.
- **A model that commits at the top of its loop** carries the record over to its new checkpoint. An earlier job's must not get onto the keeper's shelf that way, where the next fault would refuse the model for its new input.
- **A check watches for arrays that are freed,** and refuses those. A job that resumes leaves that to the rehearsal.
- **A first version judged only differences after two changes.** A sweep of 29 habits, with two faults each, showed that a model which lags by a step, and differs only at the first look, then passed. None of its 38 right jobs was refused, and only the two with timers started again (measured).

## What it costs a right model, and what it misses

A model that protects a timer, or whose inputs have changed, gets a warning and a rehearsal, but only after a job whose last steps it repeats anyway.

A resumed job that matches is not rehearsed, even if an array stood still in the record or a lost node's is missing. State that changed once differs, but passes the rehearsal, so only the warning tells of it: that is just what a changed input does.
