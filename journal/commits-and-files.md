# Commits and files

A commit says that nothing before it will be done again, so the output before it must be as safe as the checkpoint. Syncing only MPI's
files would have left a model's log and NetCDF files out. So a commit lists the process's descriptors, and syncs each regular file that is open for writing.

Measured with 8 bytes a rank on an emulated 2x2, on a shared machine with ext4. Each figure is the range of three runs of 200 commits.

| A commit | Before | After |
|---|--:|--:|
| With no file open | 47 to 51 µs | 438 to 451 µs |
| After each rank has written 8 bytes | 50 to 57 µs | 1,321 to 1,388 µs |

The listing grows with the number of descriptors. Neither a large job nor a parallel file system was measured.

## A first value that differs between passes

If a rank is lost before the first commit, survivors get their old first values back, and the spare keeps its new one. A seed from the clock then differs among ranks.
That breaks a rule of the manual, and is still not noticed. Three designs were considered, and none was built:

| Design | Why not |
|---|---|
| Refuse an array that differs from its first value | So does every array that was set before the loop |
| Leave an array alone if the program has changed it since the fault | A valid program may scale such an array before it protects it, and would then be wrong |
| Send the partner a checksum | Protecting is not collective, so the fault's revocation may drop the message. It needs a channel that no fault closes |
