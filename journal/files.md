# Files

HDF5, PnetCDF and the models above them stopped at `MPI_File_open`. [crates/io](../crates/io/src/lib.rs) is a client of `shoal::raw`,
so the engine never waits for a disk. Only the chosen design was built: the other options below were argued, and not timed.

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

## Other people's tests

Run by hand on a local disk, from Debian 12's source packages.

| Suite | Result |
|---|---|
| HDF5 1.10.8, `testpar`, on nodes of 3, 1 and 2 | The 10 programs that were run pass. `t_bigio` and the `t_pflush` pair were not run |
| PnetCDF 1.12.3, C only | `make check` and `make ptest` in `test/` have no failure |
| MPICH 4.0.2, `test/mpi/io` | 27 of 29. `async` needs ROMIO's `MPIO_Request`. `tst_fileview` wants `MPI_ERR_IO` for illegal filetypes, which Shoal either serves or refuses with `MPI_ERR_TYPE` |

[bench/field.c](../bench/field.c) times a masked field. It has yet to be run on a quiet machine. One run on the testbed's 6x4, with
over 100 other tasks on the 32 cores, gave these milliseconds. Open MPI did not finish in 120 s.

| Field | Write: Shoal | MPICH | Read: Shoal | MPICH |
|---|--:|--:|--:|--:|
| Whole | 371 | 1,080 | 346 | 732 |
| Land as holes | 994 | 1,440 | 370 | 1,174 |
| Sea only | 388 | 1,722 | 308 | 1,282 |
