# On a mount with local locks, two machines overwrote each other's synced records

Found by a model that wrote none of the code, testing files.

**How it showed.** Two ranks appended in turn, with sync, barrier and sync between. The second saw a stale size.

**Cause.** The check of separate opens is blind there, and a sync dropped no cache.

**Fix.** On such file systems `MPI_File_sync` asks the server for the size, and drops the cached pages. Machines that write at once are still not found. Claiming by a file was rejected: a crashed job's claim would bar its successor.

**Test.** `make mount-tests`, on two FUSE mounts. NFS was not tried.
