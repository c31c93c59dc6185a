# Files and restarts

## The problem

A recovery starts every rank afresh, so the *set-up*, which is all that precedes the loop, runs again. A set-up often empties its
output, or writes a header. With the jump that happened once, unless a rank was respawned. With a keeper it happens at every fault.
A model that empties `series` before `MPI_Init` was right with spares, and would have had zeros for all its confirmed records, with status 0.

Three things make it hard. The file may never be open at a commit. One rank may empty what another writes. And the process may be
killed again at any moment, or be a new job that has yet to learn that it resumes.

## The options

Only the last was built. The others fell to an argument.

| Way | Why not |
|---|---|
| Record lengths at a commit, and fail if one has shrunk | The records are gone by then. It stays as a guard for what the chosen way cannot see |
| Copy each output at each commit, or its new part | It doubles all output, and a file that is changed in place has no "new part" |
| Before a pass, the keepers rename or copy the outputs aside | They would need the list from lost ranks and from the disk, and it has every file of the run. A set-up that reads or appends finds nothing. After a second kill the files lie under other names |
| Link a file aside just before the set-up changes it | The same window. And `rm out/*` does not come back to a name that it no longer finds |
| Have the keeper answer the model's system calls, by seccomp | It sees everything, but needs Linux 5.5, forbids set-uid helpers, and cannot be taken off |
| Trace the set-up with ptrace | It shuts out debuggers, and slows `MPI_Init` |
| **Drafts** | Chosen |

## Drafts

A repeated set-up changes a private copy of any file that exists, and reads that back. Emptying or appending copies nothing. A file that
is opened for update is copied at its first write, since Fortran opens all its input so. No real file is touched, so a kill has no window.
A commit only notes names and lengths, in its image. The calls are seen by [the interception](commits-and-files.md#closed-files) that a commit needs anyway.

At the loop, the ranks exchange hashes of the names that have drafts, and each says what it knows:

| The file is | The draft is |
|---|---|
| Written by the loop: it is in a rank's manifest, or is not as a survivor's last set-up left it | Dropped. With no checkpoint, an emptying counts |
| As the last set-up left it | Adopted if it began by emptying. An append or a renaming is not made twice |
| Unknown to this job | Adopted |

Two simpler rules were wrong. *Drop every draft* leaves a stale file of process numbers, or of derived input when a job resumes with
other settings. *Drop only what the checkpoint lists* loses a record that is first written after a confirmed commit, and never again.
Times of modification would have needed the clocks of nodes and file servers to agree, so only the guard uses them.

Nothing is cut back to its length at the commit, for the same record's sake. A model still sets its own place in each pass.

In 64 runs of eight kinds of set-up, a second rank was killed at a random moment within 60 ms of the restart. Every series was whole.

### What the first version missed

- A header that was still in gfortran's buffer at the loop reached the real file later, and came twice. All buffers are now written out first.
- That flush then taught the search for C++'s streams that `cout` had no buffer, before the loop untied it. The search now begins anew.
- gfortran remembers a unit's inode and length. So a descriptor that leaves a draft is looked up by number, and `ENDFILE` on the draft sets the length.
- A shared mapping stayed on the draft, and all that the loop stored was lost. It is mapped again.
- NetCDF takes a file that it has just made for an empty one, and would fill the old records. It is made to close the draft and open the file under the same id.
  HDF5's ids cannot be had again, so such a model is refused, with its file intact.

### What it does not see

| Case | Then |
|---|---|
| A command of the set-up, other than `rm`, `rmdir`, `unlink`, `find`, `mkdir` and `ln`, on a file that its keeper does not know for an output; a wrapper that runs again | The guard fails the job and names the file, if that is there and shorter. A drafted `tee` or `gzip` that lives on into the loop would lose its output, so commands get no drafts |
| What a script does before it imports `shoal_checkpoint`, in a job that resumes or a keeper that is respawned | The same. The library is not loaded yet. In every other pass the keeper preloads it |
| Writes by MPI's own calls | They reach the real file. A spare always repeated those |

### A trial by a model that wrote none of the code

It ran 48 set-ups in C++, Fortran and Python against a run without faults, each in five ways: a crash, a lost keeper just after the first
commit, a crash before it, two crashes (one in Fortran and Python), and a job that resumes. Six more in C came from reading the code.

| What went wrong | Mend |
|---|---|
| Ranks wrote one file in turn. Rank 0's emptying was adopted and the others' parts were dropped, with status 0 | Ranks compare digests of their drafts. If they differ the file stays. Merging was not built, since a draft does not say which bytes were written |
| A record first written after the last commit was lost with its keeper, with status 0 | The checkpoint has the lengths that the set-up left |
| A mapped file was wiped, with status 0: stores had not changed its time, or its descriptor was closed | A commit syncs the shared mappings of the program's files, and counts them as written |
| A header appended again before the first commit was dropped, but its stream stayed beyond the end, and left zeros with status 0 | The stream goes to the file's end |
| `MPI_File_delete` and `MPI_File_set_size` destroyed the records, and the job failed | Both are withheld. A shared draft would have meant copying the whole history at each recovery |
| `cp`, `mv` and `>` did the same, on a survivor | The keeper lists its rank's outputs for them. To skip every write to an old file would have left stale scratch files |
| `status='new'`, `"wx"` and a checked `mkdir` failed | The keeper lists what the first set-up made so. To let any such call succeed would have a search for a free name overwrite another run |
| C++'s `remove_all` threw, since it lists a folder again | `readdir` passes over what the set-up has removed |
| A set-up took a slot in a mapped file that a monitor shares, and got a private copy. Another trial found that | A file that another program has mapped for writing gets no draft. To draft no mapping would let a set-up's `memset` wipe its output. A lease would also count another rank's brief `open` |

What held: global and heap streams, `freopen`, `dup2`, `creat`, links, `chdir`, renamed folders, one rank heading another's file, direct and stream
units, `gzip` reopened for each record, `h5py` in append mode and netCDF4. With no loop, with `MPIX_Comm_shrink`, and under AddressSanitizer,
modes, `errno`, `O_TMPFILE`, `fork`, a signal handler's `open` and a 5 GiB file were as they should be. That handler hangs a repeated set-up, which is a known issue.
The cost of reading the list of mappings at each commit was not measured.

## Streams from before the loop

The jump left a survivor's stream wherever the failed pass had got to. It took 470 lines to move such streams beyond their ends and watch
for reads, and one wrong answer remained. A fresh process has each stream where its set-up leaves it, which is right for a read.
It is wrong for a write, which would go over the committed records.

Two models look alike up to the fault: one reads a writable table in each pass, and the other reads it once and appends at the end.
Putting the stream at its old place makes the first read nothing, and leaving it makes the second overwrite its table. So the first use
decides: a write takes the stream to its place at the checkpoint, and a read or a seek leaves it. A C stream or a descriptor whose
file the loop has written goes there at once, since not every write can be intercepted. One that stood at its end goes to the present end.

A model that reads on from step to step is no longer stopped by these rules. Its place is forgotten state, which the proof of a recovery looks for.

## HDF5 between two flushes

The guess was that a flushed file stays readable, since HDF5 keeps its changes in memory. A NetCDF-4 model with 20 variables was killed at a
random moment, and then read back whole. Measured on one machine:

| File | Right, with only the flush | With the undo log |
|---|--:|--:|
| Classic | 25 of 25 | 20 of 20 |
| NetCDF-4, a chunk for each record, with or without compression | 50 of 50 | 40 of 40 |
| The same, with 1,000 records between commits | 25 of 25 | 20 of 20 |
| NetCDF-4, compressed chunks of 8 records | **12 of 25** | 20 of 20 |

A compressed chunk that grows is moved, and its old room is given away before the index on the disk says so. A recovery now kills every
rank, so this would have been common. Turning off the eviction of metadata does not stop that reuse, and a copy of the file at each commit costs too much.

So the old bytes go to a log beside the file before HDF5 overwrites them, and a recovery applies it. The log ends at a commit, at the program's own
flush and at a close, since what the program has flushed must stay. It is synced before the write, so it also serves after a loss of power, which was not tried.
The blocks that the last interval overwrote are logged together, to save syncs. [The cost](commits-and-files.md#the-cost) is with that of a commit.

A parallel file and a statically linked HDF5 have no log. The first is written by many ranks, and the second's own flushes cannot be seen.

HDF5's newest format also marks a file while it is open, and then refused to open it again. A recovery clears the mark, as `h5clear` does.
