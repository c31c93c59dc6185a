# Files

HDF5, PnetCDF and the models above them stopped at `MPI_File_open`. [crates/io](../crates/io/src/lib.rs) is a client of `shoal::raw`,
so the engine never waits for a disk. The options under Choices were argued, and not timed.

## Choices

- **Who talks to whom.** If every rank tells every aggregator its counts, 512 nodes of 64 send 16.8 million messages a round. Here a
  rank talks to its leader and leaders to aggregators: 262,144 summaries between nodes. That is still the square of the nodes.
- **Domains are contiguous.** Dealing stripes to aggregators in turn would keep each on one storage target. But a round would then
  cover one stretch of the file, which often belongs to a few nodes, and their links would set the pace.
- **No read, modify and write.** It would save system calls on a field with holes, but it rewrites the holes, and needs locks against
  other writers. An aggregator marks a bit for each byte and writes the merged runs.
- **One allreduce ends each step.** It carries the lowest rank with an error, a hash of the call, and the next round with data. So errors
  are uniform, a bad argument leaves the file usable, and a hole of a terabyte costs nothing.
- **The shared pointer is in a hidden file,** since there are no one-sided calls to keep it with. Between two collective calls it only
  grows, so the largest value that any rank has seen is the true one, and the ordered calls need no such file.
- **Nonblocking calls have two threads.** With one, an independent write would queue behind a collective one, and so wait for other ranks.
- **Close syncs.** MPI says so, and an error in writing back is reported nowhere else.

## What failed

- Ranks in different calls closed the file's communicator with `reject`. That overtook the allreduce on slower ranks, which reported an
  invalid argument. Now they enter a barrier whose signature is the hash, and the engine finds the mismatch.
- The kernel frees a killed rank's `flock` before the others hear of the death, and a survivor got the lock after half of an atomic write.
  The holder now leaves a mark.
- Waiters for the lock looked only for failed members. A paused holder is merely silent, so they waited for ever.
- The Fortran bindings describe a section by a datatype of bytes, which external32 would not have converted. Calls on files keep the
  program's datatype.

## What a second reading found

- `MPI_Finalize` did not wait for a file's threads: a job ended with status 0 and 1,139,760 of its 2,097,152 bytes.
- external32 dropped the high half of a `long`, a file's thread ran a user's operation, and a null request left the other ranks waiting.
- A file could take the number of a closed standard stream, and then got what the program printed.
- Illegal filetypes were served, and an overlap lost the earlier bytes. They are refused as ROMIO does. An extent that is too short
  is refused only by a write that repeats the filetype, since programs that use theirs once seldom set it.
- **NFS is refused** when several machines would write. ROMIO takes an `fcntl` lock round every access there, truncates on every rank, and still needs
  the mount option `noac`. `O_DIRECT` should also do, but no NFS was at hand to prove either on. The same check catches a file of one name on each node's own disk.
- PnetCDF's Fortran tests did not compile: `mpif.h` called `min`, and so took that name from the program, with `kind` and `abs`.

A build with counters showed what the thousand random views reach. Rounds of several steps: 22 writes and 13 reads, all on the layout 20,1,1,1.
Rounds with too much overlap for an aggregator: 138 and 50. Blocks written through a mapping: 141.

The test of a lost lock holder failed 5 runs of 5 with the mark ignored. With the look for silent ranks removed, its errors came only when the paused rank was killed, after 14 s.

## Other people's tests

`make io-tests` runs Debian 12's source packages on a local disk, on nodes of 1, 3 and 2 ranks in turn.

| Suite | Result |
|---|---|
| HDF5 1.10.8, `testpar` | All pass. `t_cache` and `t_cache_image` take minutes |
| PnetCDF 1.12.3, in C, C++ and Fortran | `make check` and `make ptest` pass |
| NetCDF 4.9.0 | Its three scripts of parallel tests pass |
| MPICH 4.0.2, `io` and `errors/io` | All but the two in [excused.txt](../tests/upstream/excused.txt) pass |

## Speed

[bench/field.c](../bench/field.c) times a masked field. One run on the testbed's 6x4, with
over 100 other tasks on the 32 cores, gave these milliseconds. Open MPI did not finish in 120 s.

| Field | Write: Shoal | MPICH | Read: Shoal | MPICH |
|---|--:|--:|--:|--:|
| Whole | 371 | 1,080 | 346 | 732 |
| Land as holes | 994 | 1,440 | 370 | 1,174 |
| Sea only | 388 | 1,722 | 308 | 1,282 |

The write with holes made one `pwrite` for each run, and ext4 takes the file's lock for each. On a local disk, an aggregator now maps
its block and has the kernel copy 1,024 runs a call into it. Plain stores would turn a full disk into `SIGBUS`. A parallel file system
writes whole pages back, so there the writes are as before, and **gain nothing**. The two thresholds in limits.rs are estimates.

These are medians of three runs after that change, with `--tuned`, and again with 60 to 140 other tasks. Intel MPI aborted in each, for a cause that was not sought.
The write with holes went from 1.45 to 2.8 times MPICH's speed, but the two tables were not made under the same load.

| Field | Write: Shoal | MPICH | Read: Shoal | MPICH |
|---|--:|--:|--:|--:|
| Whole | 492 | 586 | 246 | 419 |
| Land as holes | 316 | 891 | 229 | 844 |
| Sea only | 212 | 913 | 187 | 859 |

The links allow 59 ms for the whole field, since each node sends 18 MB at 2.5 Gbit/s. A round does not yet overlap its messages with the disk.

### On a quiet machine, against all peers

Milliseconds at 873ffc2, on the testbed's 6x4 with `--tuned` (measured; the nodes are emulated, and share one ext4 disk). Each run gives a median of five calls.
Shoal's cells are the median of three runs, with the slowest in brackets. Each peer ran once.

| | Whole: write | read | Holes: write | read | Sea only: write | read |
|---|--:|--:|--:|--:|--:|--:|
| Shoal | 127 (160) | 104 (120) | 143 (164) | 86 (93) | 82 (117) | 75 (96) |
| Open MPI with ROMIO | 105 | 82 | 109 | 72 | 81 | 61 |
| Open MPI's default, OMPIO | 441 | 512 | not run | not run | 294 | 332 |
| MPICH on UCX | 108 | 86 | 420 | 353 | 426 | 356 |
| MPICH on libfabric | 158 | 129 | 556 | 372 | 501 | 362 |
| Intel MPI | 185 | 166 | 143 | 115 | 115 | 111 |

**Both aims are missed.** Shoal has 0.76 to 0.99 of the best peer's speed, where the aims were 2 with land and 1 without. The tables above flattered it: MPICH is the slowest on a mask.
Intel MPI aborts only through its standard ABI, so its row is from a build for its own ABI.

### The disk beside the network

An aggregator's link is idle while it writes or reads a block. [This patch](disk-beside-network.patch) gives it a second block, and a thread for the disk.
With it, two layouts of the random views and 14 seeds of the audit pass. It has not been timed, so it is not applied.
