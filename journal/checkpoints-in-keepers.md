# Checkpoints in the keeper's memory, and what a model sees of a fault

**The problem.** A survivor used to jump back into the loop, and its heap held the images. Once [every rank starts afresh](keeper.md), all that a recovery needs must outlive a process that may be killed at any instruction.

## Who moves the bytes

| Option | Verdict |
|---|---|
| The model captures, and the keepers ship and choose, as in the first prototype | Not built. A keeper would wake at each commit on a bound rank's core, and would need bulk connections of its own |
| **The keeper only holds files in memory, and the model does all the work** | Chosen. The protocol is the old one, and a commit makes no call to the keeper once its slots exist |

## Whole or absent

| What | How |
|---|---|
| A rank's own image | One word publishes it, after the allreduce that accepts the commit. Its checksum alone would not do: a commit with a message on its way is captured before it is refused |
| A ward's copy | It is published *before* it comes, and the checksum decides. Copies are only looked at in the next commit, so publishing then would have lost nearly every unconfirmed checkpoint. The slot's old checksum is wiped first |
| The ledger | Two slots, written in turn. A change is made before the collective that follows it, so a death looks like a collective that failed on some ranks only. The protocol already had to bear that |

Slots are mapped and their descriptors closed, since programs close what they do not know. The price is that `ulimit -f` now bounds an image; the error says so.

A write to disk now dies with its model. The next pass finds a file missing, and owes the write again. The first commit of each pass is due, as it was whenever a spare had come.

## A pass that has asked for error codes

| Option | Verdict |
|---|---|
| No call ever returns a fault | The simplest, and the first plan. But the manual had promised the error, and Rust and mpi4py always ask for it |
| Return it when the model finds the fault first | Built first. After a crash the keepers are quicker, so no survivor ever saw one. The same program would abort or recover by a race |
| **Always return it, and let nothing count afterwards** | Chosen. The keeper has the model's communicators revoked, and waits for up to 0.5 s. A commit, a return, an abort or an exit then only reports the fault |

Only such programs wait. A wrong guess: that it was enough to stop the doomed rank from committing. A model that ignores its codes went on stepping, the proof recorded its arrays, and a right program was refused.
So a doomed rank takes no looks, and revokes everything before it returns.

A loop that fails for any other reason now ends the job under every handler. To return that error on all ranks, those that wait in a call would have to be brought out of the program's function, which is the jump.

## `killall -9`

A crash no longer takes a spare, so killing the model on every rank only restarted it. Three older tests ended their jobs that way, and users do.
Now the keepers wait 0.2 s after a SIGKILL, and end the job if no model is left. That is added to a recovery from the kernel's killing of one model, but not to one from a lost node.

## The disk and the proof

A recovery may be proved only after the next commit, and that commit is due. So the first version replaced the disk's good checkpoint by a doubtful one, and after a refusal a new job would have resumed that.
Now the ledger notes the doubt. While it lasts nothing older is removed, and a refusal abandons all that is later.

## Code that changes under a running job

A survivor used to keep the code that it had loaded. A fresh process reads it again, so an edited module would now change the forecast in mid-run, and not only on a newcomer.

| Option | Verdict |
|---|---|
| Keep the sources in the keeper, and import from there | Not built. It needs an import hook, and does nothing for shared libraries |
| Hash every imported module | Reads about as much again as the imports themselves, on every rank |
| **Hash the program's own modules and libraries, and end the job if one has changed** | Chosen. The checkpoint is saved, and a new job may go on from it with the new code |

It does not see pure Python under `site-packages`, nor an edit between an import and the start of the loop. Input files cannot be checked unasked, since a model may rightly read new ones. `MPIX_Checkpoint_depend_on` names those that must not change.

## What went

The jump, the baseline of handles, the ending of a failed pass's requests, windows and files, first values and the search for seeds, and the refusal of threads, OpenMP and communication before the loop.
Two things had hidden in that clearing up, and have a new home. Files with `MPI_MODE_DELETE_ON_CLOSE` are removed by the keepers. A window may now be older than the loop, so the check of restores takes in those too.

The cost of a commit in shared pages, beside the heap's, has not been measured.

## No table of all ranks, in part

At 196,608 ranks, choosing partners took 24 MiB in each rank, and the inventory of images 45 to 57 MiB (measured on a copy of that code).

- **Partners** now follow from a line of nodes, and not of ranks: under 100 bytes a node, or 100 KiB on 1,024 nodes (calculated).
- **The inventory** is an allreduce of one bit for each rank, or 24 KiB, and four bytes for each rank that lacks its own image. Messages from holders to owners would need no bits at all, but an owner cannot know who will write to it.

**Still there:** the copies travel as an alltoallv, whose counts take about 20 MiB a rank at that size. Plain messages would need none, but only collectives are paced beside a step. ([Mended later](listed-counts.md).) And the disk has a file for each rank, since each keeper must be able to write its part with no message.
