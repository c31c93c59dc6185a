# Seeded set-ups, compared with a plain run

## The problem

Trials had found 46 ways for a recovery to harm a model's files. Each was one program with one fault, so mending them said little of the next.

## The test

[tests/set_ups](../tests/set_ups/differ.py) draws a model from a seed: up to 14 files, each with a language or library, a way to begin, a rank and a moment, and perhaps an older run's files.
It draws up to three faults too. They strike a model, a keeper, the job or every process, in a step, in a repeated set-up, or at a call on the store, where they can also pause the caller.

The reference is the same source built without the loop, so a mistake that both passes share shows too. Names, modes, counts of links and contents must be equal. Files that the model never touches must keep their inodes and times, and no store may be left.
A *chain* stops after step 20 and resumes with other inputs, which the plain run takes up at that step.

Two things are allowed. A fault before a job has come to the loop ends that job, and the next must then finish the run. And a line that the model's function appends in its set-up comes once for each pass, so the seeds append only before the loop.

## What it found

In the first 224 seeds of the finished design, all mended since:

| Faults | What happened |
|---|---|
| One, before the first commit | An older file that the set-up had emptied came back as a new inode, readable by all |
| Three, with no checkpoint | A repeated `mv` overwrote the older run's file |
| Three, with no checkpoint | An exclusive `fopen` found its file there |
| A keeper, as a job resumed | A signpost stayed for good |

## Planted bugs

[The patch](planted-in-set-ups.patch) has nine, chosen by a variable. With up to four files a seed, as first drawn, CI's seeds missed three: NetCDF's descriptor moved, a direct unit's length forgotten, and a first set-up's place ignored.
A seed costs its jobs and not its files, so each now has up to 14, and NetCDF's records fill more than a page.

| Planted | Bad seeds of 39, with up to four files | With up to 14 |
|---|---|---|
| Nothing | 1 | 0 of 40 |
| Streams go to their files' ends | 21 | |
| Mappings keep the dropped file | 6 | |
| NetCDF does not open its file again | 13 | |
| The store takes no name away | 20 | |
| The signpost stays | 34 | |
| A commit flushes no stream | 6 | |
| A direct unit keeps its length | 1 | 3 of the 4 seeds that were tried |
| The first set-up's place is ignored | 1 | Seed 21, the only one of CI's that can show it |
| NetCDF's descriptor gets its saved place | 1 | 0 of the 6 that were tried |

The last is still unseen. It does harm only if the next record lies in one certain page, so a test of its own has the sizes for that.

## What has run

All on one busy machine, with three emulated nodes. The 2,000 fresh seeds that were wanted have not run.

| Seeds | Result |
|---|---|
| 1000 to 1199 | 184 right. The other 16 differed only in a note that the model's function appends, which had just been allowed |
| A lost keeper, and then the loss of every process, at each of the first 130 calls on the store | All 260 right |
| 16, with up to four files, on a disk that counts whole seconds | All right |
| The same 16 on the imitation of NFS, before its last mends | 9 right. Two hung, two left a store behind, one met the exclusive `fopen` above, one could not open an MPI file, and one needed a symbolic link, which the imitation lacks |
