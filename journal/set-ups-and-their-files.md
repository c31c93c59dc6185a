# A repeated set-up and the run's files

**The problem.** After a fault the whole program starts again, and so does whatever it does to its output before its first step. The third snapshot gave such a set-up private *drafts* of the files that it wrote, feigned the calls that it could not draft, and preloaded the library into its commands. Models that wrote none of the code found 36 ways in which that lost committed records, or ran a job on stale input, mostly with status 0. In a differential test it was right for 23 seeds of 100 (measured, by the study that preceded this).

| Option | Why not, or why |
|---|---|
| Mend the drafts case by case | Each call that Shoal misses or misjudges destroys data. Commands stay unseen, and a private draft misleads the other ranks |
| Move all output away for the set-up | A set-up that lists or reads its restart files takes another path, in silence |
| Refuse every set-up that touches an output | It refuses `fopen(..., "w")`, which nearly every model has |
| **Link all output into a store, move only what the set-up begins, and refuse the rest in the first pass** | Chosen. The kernel guards the files, and interception only helps a set-up to succeed. [The protocol](../docs/design/files.md) |

## What the prototype got wrong

| It did | Trouble | Now |
|---|---|---|
| Kept the store in the starting folder | `rm -rf *` and `find -delete` reach it | The highest writable folder of the file system, below `/`. A signpost stays in the starting folder |
| Removed it by `remove_dir_all` | A left-out keeper's late move could land in between, and be deleted | Folders are removed only while empty. Links count only once all keepers have theirs |
| Had rank 0 put all back | Disks of single nodes were missed, and one rank did all the work | Each rank puts back its own, and sweeps take what a lost one has left |
| Let any job put a store back | Members of an ensemble share a folder | A store is locked while its job lives |
| Reconnected descriptors to the store's names | On NFS another node's renaming leaves them stale, or with the wrong path | Names come back first |
| Needed hard links | Some parallel file systems have none across folders | Such a file is moved, and an `open` still finds it |
| Refused a program that sets `SHOAL_CHECKPOINT_DIR` | The tidal example does so | The models then set the files aside as they enter the loop. It is refused only if it has begun a file before |
| Refused to resume an old checkpoint if the set-up emptied any file | Every model with a series would have needed a hand | The old file comes back if it begins with what the set-up has written. Otherwise it is refused, with the file intact |
| Refused a model that empties a series after its protects | Some write all of it again, rightly | A copy is kept until the next commit, which compares |
| Moved an emptied file away when the run starts afresh | The new one had another inode and mode | It stays, since the set-up empties it anyway |
| Hid every file that a set-up appends to | A model that notes each start in a file saw only the first | Inside the model's function that is real, unless the file stays open or is an output |
| Ended the job at a fault before its first protect | | The keeper has a copy of each change as it is made, and the partner gets the list at the loop |

A wrong guess: that a shorter or missing output could be refused as a recovery begins. The steps may have rotated or rewritten it after the commit. So within a job only a *hole* counts, at the next commit.

## What a tester found in the finished design

| Find | Mend |
|---|---|
| A set-up's `rm` deleted what the steps' commands had written, and its `mv` overwrote the last run's archive | If a set-up has waited for a child, a recovery also links what has come below the starting folder during the job. That may be another job's, so it comes back only to a name that is free or that an older file was moved onto |
| A series that was renamed after the commit was replaced by one with a hole | The hole is looked for before a renaming too |
| The first set-up's lock and its process number came back | What a set-up makes anew is the new one's, unless the steps have written it |
| HDF5 looks at the name of a file that it has opened, and Fortran deletes one | The file gets its name back for those calls |
| Copies of a descriptor got a place each | They are reconnected as copies |
| A file that the steps begin anew now and then was refused | It is watched only until they have written it |

## NFS

The test machine's kernel has no NFS client, so [nfs_client.c](../tests/programs/nfs_client.c) imitates its rules over FUSE, with a mount for each rank: stale handles, renaming of open files, cached names, and a server's own clock. All results on NFS are **emulated**. Lustre and GPFS were not tried.
The worst hazard there was found by reading: a node that still has a removed name cached takes the store's link for a spare one, and would remove the last. So every folder is opened before its names are trusted.

## What it cost

The code did not shrink, as had been hoped. The drafts, the commands' guard and MPI's hooks were 450 lines. The store, the guard and the lists are about 1,000 in `program`, and the keepers' part about 800 in `checkpoint`.

## What is left

- What only commands write is unguarded outside the starting folder and rank 0's output folders, and in a job that resumes.
- A resumed set-up cannot write its output in place.
- A command's checked `mkdir` fails in a repeated set-up. [The model's own](bugs/repeated-mkdir-fails.md) is feigned.
- A job's script runs before any keeper. Only a series that it shortens, or a hole, is noticed.
- Locks that are local to a machine make a living job's store look dead to a job that starts in the same folder on another machine, during the first one's set-up.
- A launcher that kills its keepers, as at a time limit, leaves the files for the next job, since nothing then shows that the other nodes' set-ups have ended.
- If a rank and its partner are both lost before the first commit, nobody knows what its set-up did, and that is done again as by a new job.
