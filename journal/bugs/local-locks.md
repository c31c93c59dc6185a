# On a mount with local locks, two machines overwrote each other's synced records

Found by a model that wrote none of the code, testing files.

**How it showed.** Two ranks appended in turn, with sync, barrier and sync between. The second saw a stale size.

**Cause.** The check of separate opens is blind there, and a sync dropped no cache.

**Fix.** On such file systems `MPI_File_sync` asks the server for the size, and drops the cached pages. Claiming by a file was rejected: a crashed job's claim would bar its successor.

Machines that wrote one page at once still lost data, since each wrote the whole page back. So a file that is open for writing now has `O_DIRECT`, unless the mount says that its locks are shared.

**Test.** `make mount-tests`, on FUSE mounts, two of them with a write-back cache. NFS was not tried.

**Cost.** Each access on such a mount goes to the server. That was not measured. A mount without `O_DIRECT` cannot be written through MPI.
