# Commits and files

A commit says that nothing before it will be done again, so the output before it must be as safe as the checkpoint. Syncing only MPI's
files would have left a model's log and NetCDF files out. So a commit lists the process's descriptors, and syncs each regular file that is open for writing.

Measured with 8 bytes a rank on an emulated 2x2, on a shared machine with ext4. Each figure is the range of three runs of 200 commits.

| A commit | Before | After |
|---|--:|--:|
| With no file open | 47 to 51 µs | 438 to 451 µs |
| After each rank has written 8 bytes | 50 to 57 µs | 1,321 to 1,388 µs |

The listing grows with the number of descriptors. Neither a large job nor a parallel file system was measured.

## Buffers of other libraries

That sync missed what NetCDF, HDF5, C++ and Python still held. One ordinary fault cost a NetCDF history half of its records, with status 0.
To refuse every such file would have stopped most real models, so one routine now writes them all out.

| Buffer | How it is found | What was weighed |
|---|---|---|
| C++ | Each holds a C stream, so memory is searched for that address, once for each stream. The class's name confirms a hit | An abort's search knows one library, by its symbols, and gives up after a second. The name also serves stripped programs and LLVM's library |
| Python | The collector's list of objects | An audit hook misses the files from before the import |
| NetCDF | Its 32,767 ids are tried | It has no public list |
| PnetCDF, HDF5 | Their own lists, in each loaded copy | `dlsym` sees neither a wheel's private copy nor a static one |

A flush of a parallel file is collective. Ids differ among ranks, so files go in the order of their names. A NetCDF file in define mode
leaves it and is put back: a refusal would have hit valid models, and a plain `nc_sync` fails or ends that mode. Pending requests of PnetCDF are refused,
since completing them would spoil the program's ids.

### Other threads

None of these libraries has a lock that can be relied on. *Refuse if there are other threads* fails every OpenMP model. *Flush if they all sleep* leaves one free
to wake. So a signal has each look at its own stack, and wait in the handler if it is outside. A call that the signal cuts short is made again, or else a
watchdog's `sleep` would return. Two things remain: a `usleep` or `poll` begins its timeout again, and a thread that enters one in the microseconds
between the look and the signal sees `EINTR`.

## Closed files

A file that was closed before a commit was not synced. `syncfs` would cover that, but only on file systems that are known. It also writes every other
job's data, and names no file when it fails. So the calls that open or rename are intercepted, and a commit syncs just those files and their folders.
A renamed folder takes a `syncfs`, and over 15,000 names a `sync`. A file that another process writes is not covered.

Exporting `open` from the library would touch every program, and would miss one that loads it late. So the slots of imported functions are rewritten, and only in a program
that has a loop.

## The cost

Measured with [commit_files.cc](../bench/commit_files.cc) on an emulated 2x2, on a quiet machine with ext4, built without link-time optimisation. Each figure is the range of three alternating runs of 100 intervals, in ms.
"After" includes the keeper and the [undo log](files-and-restarts.md#hdf5-between-two-flushes). "Before" did not save the buffers or the closed files.

| In each interval, each rank | Before | After |
|---|--:|--:|
| Writes nothing, with NetCDF loaded | 0.48 to 0.51 | 0.82 to 1.14 |
| Writes to a C stream | 1.11 to 1.17 | 1.38 to 1.69 |
| Writes to a C++ stream | 0.75 to 0.88 | 1.77 to 1.83 |
| Opens a new C++ stream | 1.2 to 1.9 | 6.2 to 7.1 |
| The same, with 1 GiB of arrays | 1.3 to 1.8 | 5.8 to 7.4 |
| Writes and closes 10 files | 0.56 to 0.63 | 4.6 to 5.7 |
| Adds a record of 20 variables to classic NetCDF | 1.6 to 1.8 | 2.0 to 2.4 |
| The same, with 3 idle threads | 1.6 to 1.8 | 3.1 to 3.3 |
| The same record in NetCDF-4 | 1.1 to 1.4 | 6.2 to 7.4 |
| The same, and calls `nc_sync` itself | 2.3 to 3.1 | 6.2 to 7.1 |
| Opens a new C stream and writes nothing, with 64 MiB of arrays | 1.3 to 1.9 | **75 to 90** |

The last row is the worst case. A C stream that has never been used looks like one of C++'s, so all memory is searched once, at about 1 ms a MiB. That needs a C++ library in
the process. Asking who called `fopen` would avoid it, but would silently miss a `stdio_filebuf` that is built on the program's own stream. Python, parallel files and a parallel file system were not timed.

## A first value that differs between passes

If a rank is lost before the first commit, survivors get their old first values back, and the spare keeps its new one. A seed from the clock then differs among ranks.
That breaks a rule of the manual, and is still not noticed. Three designs were considered, and none was built:

| Design | Why not |
|---|---|
| Refuse an array that differs from its first value | So does every array that was set before the loop |
| Leave an array alone if the program has changed it since the fault | A valid program may scale such an array before it protects it, and would then be wrong |
| Send the partner a checksum | Protecting is not collective, so the fault's revocation may drop the message. It needs a channel that no fault closes |
