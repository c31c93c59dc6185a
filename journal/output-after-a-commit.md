# The places of streams, and output that follows a commit

## The problem

After a recovery, a file may hold bytes beyond where its stream stood at the checkpoint. They are of two kinds. The steps after the commit will write theirs again.
What the program wrote between the commit and the next step will never be written again, since a pass goes from its protects straight into the loop.
Nothing marks where one ends and the other begins: Shoal sees commits and MPI calls, and not steps.

## What was tried

| Design | Repeated steps | A record just after the commit |
|---|---|---|
| Go to the file's end (the third snapshot) | Come twice, with status 0 | Stays, if it was flushed |
| Cut the file back to the commit | Right | Lost, even if the program has waited for the commit and then published it. That breaks `record_after_a_wait_is_not_repeated`, which is a valid program |
| Go to the saved place, always | Right | Overwritten by the next such record |
| **Go to the saved place. If the pass has not moved the stream by its first commit, go to the end** | Right | Stays, if the stream gets only such records |

The last was built. It is wrong in two cases, which are known issues:

- A stream that gets records both in the steps and after a commit loses the one after the commit.
- A stream that is written less often than commits come gets records twice, if the job resumes from a checkpoint that is several commits old. It cannot be told from the stream that only reports commits.

The first prototype restored every stream at the first protect. Three tests then failed: a model may read a table from its start in each pass, and Fortran opens its inputs for writing too. So what may be an input keeps the rule of first use.

Only reasoned, and dropped:

- **Comparing the new bytes with the old,** to find where the repeated steps begin. A log with timings never matches, and equal records match too well.
- **Flushing, and noting the place, at the first MPI call after a commit.** That call may be inside a Fortran `WRITE`, where a flush deadlocks. It also comes too early for a model that gathers its output.

## Why no design keeps every such record

A rank can be killed between its commit's return and the next instruction. The record then does not exist, and the commit is already with the partner. Only going back one more checkpoint would make it again, and that repeats what follows a confirmed commit.
So rule 4 now says to write a step's output before its commit. Two things help a model that does not:

- **A survivor writes out its buffers** before its keeper kills it. That is done only for C's streams and gfortran's units that have a saved place and do not append, since any repeat of theirs goes to the same place. A thread of the library's does it, under the streams' own locks, and the keeper waits half a second at most.
- **`--rehearse` names the file.** It makes one interval twice. A file that grows both times appends. One that is untouched the second time, or whose stream gets fewer calls, is written after the commit. Counting calls and not bytes makes the widths of timings harmless. It misses a file that is opened after the protects, written in place in each step, and also after the commit.
