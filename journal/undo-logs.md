# Whose an undo log is, and which writes it covers

## The problem

The log mended HDF5 files: without it 13 of 25 were damaged by a kill. But it was applied by name alone, at any open, and so destroyed a living writer's file and a restored backup. And it covered only a shared libhdf5.

## Who applies it

Its first record names the job and the pass, and its writer keeps it locked.

| The log is of | The keepers, for a listed file | A model's open for writing |
|---|---|---|
| This pass | | Leaves it |
| An earlier pass of this job | Apply it, even if a held writer has it locked | The same |
| Another job that lives | Fail | Leaves it. The first write then fails |
| Another job that has ended | Apply it, since they resume that run | Applies it if `SHOAL_RESUME` is on, even with no checkpoint, and otherwise removes it |

A reader never applies it. A first plan had a new job refuse another's log. But HDF5 opens each file that it is about to create, so that refused every new run in the folder of a crashed one.

An id cannot tell that the file was replaced. Nor can the inode, which a copy of the run changes and ext4 reuses at once. So the first record also has the file's length and time, and the checksums of 16 blocks.
Those that are not in the log must be unchanged. Otherwise the job that resumes fails, and names the log.

## Parallel HDF5

The first design refused compressed chunks of several records at a commit ([the patch](refusing-parallel-chunks.patch)). Then a kill in a flush ruined an uncompressed history too, by a half-written index. To refuse that would refuse all parallel HDF5.

So MPI's own writes are logged, if the file begins as HDF5 does. All ranks append to one log, under its lock, before they write. The earliest record of a block then has its old bytes, whichever ranks wrote it, and no clock is needed.
HDF5's file is whole when it calls `MPI_File_sync` or closes it, and there the first rank removes the log.

A range that has one value all through is not logged. That is what room for a dataset looks like, so new records cost a read and nothing else. A model that overwrites large fields in place sends the old ones through one lock. That was not measured on a parallel file system.

## Classic NetCDF

Its records move only when a second definition ends. So only those calls are logged, and not for a file that was begun since the last commit: Python's netCDF4 ends a definition for each attribute.
PnetCDF's writes go to the shared log from `ncmpi_redef` until the next commit. A kill 20 ms into a move of 140 MB left 6 and 12 records of 40 wrong without it, and none with it, in two runs each. A NetCDF that is linked statically cannot be seen, and has no log.
