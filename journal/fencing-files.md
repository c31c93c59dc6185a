# Fencing files

A check under faults paused a node while it wrote runs of 128 bytes. The survivors shrank, and rewrote, synced and closed the file. The node woke, and in
2 runs of 12 overwrote their data. Membership was checked before each `pwrite`, but the pause had fallen between the two. `ftruncate`, `fallocate` and
`unlink` had the same gap. No check in the process can close it: the file system has to take part.

| Option | Verdict |
|---|---|
| Refuse every old file once a rank is left out | Safe, but a model could never again append to its output. Kept only where there are no locks |
| Copy the file to a new inode on reopening | Not built: it takes as long as the file is large, and old handles keep the old inode |
| Hold a lock from open to close | Not built. It costs nothing per write, but any paused node would bar the file, even while it computes |
| One shared lock during each call | Not built. A healthy writer looks like the paused one, and a write-only descriptor cannot take a shared lock |
| `flock` | Not built: HDF5 takes it on the same file |
| **A lock during each call, on a byte that names the process** | Chosen: [fence.rs](../crates/io/src/fence.rs). Survivors ask only about those who were left out |

Only a rank that comes to write takes the lock, so in a collective call that is the aggregators. It is taken once a call, however many runs there are.

The shared pointer needs no fence: each opening has its own hidden file, whose lock is refused once a member has failed.

The check's program was then changed to delete the file when it is refused. It read wrong data in 1 run of 18 without the fence, and in none of 24 with it.
Its disk had to be doubled, since the paused node keeps the deleted file's space. [file_fence.c](../tests/programs/file_fence.c) stops a rank in the gap every time.

## Cost

Microseconds of processor time for one `MPI_File_write_at`, by one rank on ext4, on a busy machine. Each range is over three runs, of the best of 15 batches.

| Write | Before | After |
|---|--:|--:|
| 8 bytes | 1.1 to 1.5 | 2.8 to 3.0 |
| 4 KiB | 1.2 to 1.7 | 2.9 to 3.1 |
| 64 KiB | 3.8 to 4.5 | 5.1 to 5.8 |
| 1,000 runs of 8 bytes | 890 to 1,120 | 780 to 970 |

On a parallel file system, locking and unlocking each ask a server. That has not been measured. If it hurts, keep the lock until the rank has not written for a second.

## Three holes, and how each was closed

The lock alone left three cases. All seven stagings of them in file_fence.c lost the survivors' data.

**A rank that is cut off from the job, but not from the disk,** went on with a file that it had opened on its own side. It had been thought that refusing
this would stop both halves of an even split from saving their data. That was wrong: a node doubts only when *more* than half are unheard, which is
just when it can be evicted. So a change now needs [a lease](../crates/shoal/src/raw/lease.rs). The price is that a minority cannot write during an outage.
A node can also come back while the vote runs, and hold a lease as it is evicted. So survivors wait for 3.5 s after they hear of an eviction. No test stages that race.

**A program's lock on the whole file** kept a writer from taking its own, and it wrote without. A marker file would have let it go on, but is a second
mechanism, and misses hard links. Such a write is now refused, which is what the lock asks for.

**A late `unlink`** hits whichever file has the name by then.

| Option | Verdict |
|---|---|
| A lock on the old file | The first design. A link, an unreadable file or a file system may have no lock, and survivors had to use another name |
| Refuse to delete what cannot be locked | Not built: `MPI_File_delete` would never work without locks |
| Unlink through a symbolic link that survivors remove | It does not stop a call that has resolved its path and then stalls in the kernel. It served on a full disk, until [that failed too](bugs/stalled-deletion.md) |
| **Rename into a folder that survivors remove** | Chosen: [deleting.rs](../crates/io/src/deleting.rs). The file system itself refuses the late call, and the name stays usable |

Three more cases of the kind were found by reading:

- Without locks, a survivor's old handle was refused only if it had shared that handle with the lost rank. Now any is.
- Lustre's `localflock`, NFS's `nolock` and BeeGFS by default grant locks that no other node sees. So only a list of file systems is trusted. Only ext4 and tmpfs were at hand to try.
- Machines that each opened one file on NFS by themselves escaped the refusal of several writers. Each now holds a lock that names its page cache.
