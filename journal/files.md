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

**Both aims were missed.** Shoal had 0.76 to 0.99 of the best peer's speed, where the aims were 2 with land and 1 without. The tables above flattered it: MPICH is the slowest on a mask.
Intel MPI aborts only through its standard ABI, so its row is from a build for its own ABI.

### Nodes keep their own data

**Twice the best peer's speed was beyond the links.** With land masked out, a node sends about 13 MB, which takes 41 ms, and the aims were 30 to 55 ms. No tuning of the
rounds could do. But on 6x4 a node holds 120 whole rows: 691 kB in one piece of each level. Only its ranks' runs are short.

So nodes now [compare their stretches](../crates/io/src/collective/own_blocks.rs) at 125 offsets, in one allreduce. If those are long and apart, the rounds run inside each node.
An allgather of all stretches would be exact, but grows with the job. A sum of their lengths cannot tell overlap from a sparse file. A wrong verdict costs only time.

Milliseconds on a quiet machine, as above. Medians of three alternated runs, with the slowest in brackets; rows without brackets ran once.

| 6x4 | Whole: write | read | Holes: write | read | Sea only: write | read |
|---|--:|--:|--:|--:|--:|--:|
| Before | 118 (126) | 96 (105) | 139 (142) | 85 (86) | 84 (87) | 71 (74) |
| **Four aggregators in each node** | 54 (61) | 11 (11) | 92 (93) | 9 (10) | 40 (41) | 7 (7) |
| Two | 52 (54) | 12 (12) | 90 (93) | 11 (12) | 38 (39) | 9 (9) |
| One | 53 (54) | 13 (16) | 96 (100) | 12 (15) | 39 (40) | 11 (13) |
| Four, without `MADV_RANDOM` on the mapping | 52 | 10 | 112 | 15 | 35 | 8 |
| Open MPI with ROMIO | 106 (156) | 80 (96) | 108 (129) | 67 (68) | 75 (76) | 62 (62) |
| MPICH on UCX | 104 | 81 | 377 | 324 | 372 | 318 |
| The best peer's time over Shoal's | 1.9 | 7.3 | **1.2** | 7.4 | **1.9** | 8.9 |
| The aim | 1 | 1 | 2 | 2 | 2 | 2 |

**Both masked writes still miss, and ext4 bounds them.** A C program without MPI put the 133 MB into a new file in 32 to 55 ms with one process, and in 35 to 85 ms
with 4 to 16, since writes take the file's lock in turn. Through mappings, 4 to 16 processes took 84 to 125 ms, at a fault for each page. `MADV_POPULATE_WRITE` and `fallocate` gained
nothing there, and `MADV_WILLNEED` about a tenth. Without `MADV_RANDOM`, reading ahead makes large folios, and one process took 900 ms instead of 330. ROMIO avoids all that by rewriting the holes, which Shoal must not.

These figures flatter the gain on a real cluster. There the file system is behind the network too, so data then crosses it once instead of twice.

**A layout that splits rows between nodes gains nothing.** On 8x3 (the mean of two runs), Shoal has 0.64 to 0.87 of ROMIO's speed:

| 8x3 | Whole: write | read | Holes: write | read | Sea only: write | read |
|---|--:|--:|--:|--:|--:|--:|
| Before | 101 | 77 | 124 | 71 | 81 | 73 |
| Now | 106 | 81 | 132 | 66 | 81 | 70 |
| With the disk beside the network | 97 | 85 | 129 | 72 | 82 | 77 |
| Open MPI with ROMIO | 93 | 66 | 84 | 57 | 68 | 54 |

The next step would be to give each block to the node that holds most of it. That was not built.

### The disk beside the network

An aggregator's link is idle while it writes or reads a block. [This patch](disk-beside-network.patch) gives it a second block, and a thread for the disk.
As the last table shows, it makes one write 9% faster and every read 5 to 10% slower, so it is not applied. A page cache costs only processor time, and the thread
shares its rank's core. Try it again on a file system whose calls really wait.

## Against the aims

The upstream suites ran on a build of about 72ed1a6e, on a very busy machine. The project's own tests ran in CI at about d0901e4a.

| Aim | Result |
|---|---|
| HDF5, PnetCDF, NetCDF-4 and OpenCoarrays pass | The first three do, and 83 of OpenCoarrays' 84. `alloc_comp_multidim_shape` was still advancing when its 300 s ran out at low priority. At normal priority it passed in 103 s |
| MPICH's `io` and `rma` tests, and mpi4py's | `io` and mpi4py pass, and all 388 runs of `rma` pass |
| A thousand random views | Holds |
| Fields beat the best peer | Holds in four rows of six on 6x4. The masked writes have 1.2 and 1.9 times its speed, where the aim is 2 |
| Put, get and fetch-and-op are level | [Missed by up to 3 times](one-sided.md). A get from a target that computes takes 0.5 ms, which holds |
| Histories under faults | Ten of the audit's 72 seeds for files and windows were run again, six of them after the changes for speed. None found a violation |
| The tidal model's file is the same on any layout | Holds |

## An independent write with holes
[A patch](mapped-holes.patch) gives it the aggregators' mapping too, for over 64 runs that start at most 2 KiB apart. Two ranks that each write 65,536 runs of 32 bytes took 2.3 times as long as the collective write, where they had taken 47 times
(one run each, on a busy machine). On a shared file system each run is still a system call.

**It was taken out again.** A mapping cannot extend a file, so it writes the last byte first. An interrupted write then leaves nothing, or a file of full length with zeroes in it, where it used to leave its start.
`a_rank_that_is_killed_or_paused_strands_no_lock` waits for that start, and hung in every run. Mapping only what the file already covers would keep the order, and was not tried.
