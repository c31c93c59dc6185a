# Others' tests and programs, run against Shoal

The wider interface was written by several hands, each with tests of its own reading of the standard. To find what they
had all misread, we ran the C tests of `test/mpi` from Debian's source packages of MPICH 4.0.2 and 4.2.1. They were
built with `mpicc` in their strict mode and run by `shoal run`, each on a random layout of the ranks that its list
names. None of the suite is in this repository.

## Counts

Measured with 4.2.1, on a machine with two or three times more work than cores. A run is a line of a test list, or one
type and count of a test that draws random datatypes. Tests of sessions were left out.

| Directory | Runs | Passed | | Directory | Runs | Passed |
|---|---|---|---|---|---|---|
| coll | 218 | 218 | | topo | 18 | 17 |
| pt2pt | 115 | 112 | | attr | 25 | 21 |
| part | 47 | 47 | | info | 12 | 11 |
| datatype | 69 | 67 | | errhan | 7 | 7 |
| comm | 46 | 46 | | init | 8 | 8 |
| group | 5 | 5 | | threads | 72 | 72 |

That is 631 of 642, with no wrong data, crash or hang. Four of the passes are jobs that are meant to end with an error
or be killed. Ten runs outlasted a first limit of 30 s, and passed with one of 58 s. Seven more programs do not build,
since they use what MPI-3.0 removed and the standard ABI lacks (`MPI_LB`, `MPI_Type_extent` and the like). `mpi.h` has
since gained those names; the seven were not run again.

Most of coll, comm, group and topo also ran on 7 ranks, and part of them on 20. The only new failures were of tests
that want another size, and a product of floats that is no longer exact.

## What we changed

- An empty buffer may have `MPI_DATATYPE_NULL` as its type in messages and in collectives that only move data. The
  standard does not ask for it, but programs send signals that way.
- `MPI_Dims_create` breaks ties as MPICH does. Both answers were legal, but 360 ranks would have had another grid.

## What is left

| Tests | Why they fail |
|---|---|
| `scancel`, `pscancel`, `scancel_unmatch` | A small send has completed before it is cancelled, which is legal. MPICH expects to fail them too |
| `large_count` | It takes the count in `MPI_Status_set_elements` for whole datatypes. The standard says that `MPI_Get_elements` returns it |
| `typename` | Of two names for one handle, such as `MPI_LONG_LONG` and `MPI_LONG_LONG_INT`, it wants the other |
| `cartsuball` | With no axis kept, it wants `MPI_COMM_NULL` on all ranks but one. We give each a grid without dimensions |
| `keyval_double_free` (4) | Three free a key several times, which is erroneous. One needs `MPI_Win_create` |
| `infocreateenv` | It wants `MPI_Info_create_env` to say the same before and after `MPI_Init`. The earlier answer may be incomplete |

Two more directories were tried. Of the 19 runs in rma that name shared windows, 6 pass and the others need one-sided
calls. Of the 69 in 4.0.2's errors, 32 pass. Most of the rest go on using a communicator after a collective has failed
on it, which [Shoal refuses](../docs/promises.md), or make communicators until there are none left, which outlasted 12 s.

## Tests that had to be mended

These assume MPICH's handles, so our copies were changed: `nonblocking2` and `nonblocking3` keep datatypes in arrays of
`int`, `pack_external` switches on one, `indexed_misc` uses a freed handle and counts on getting it again, and the
threaded `MPI_Improbe` tests compare a message with `MPI_REQUEST_NULL`. The random datatypes needed today's names for
three constructors.

## Wrong guesses

The slow tests of random datatypes looked like slow packing. Profiles of three showed the time in the tests' own
checking, and in the `MPI_Type_size` that it calls.

`threads/pt2pt/alltoall`, which starts 10,000 threads in turn on each of 4 ranks, looked hung. It takes 1.9 s on an idle
machine and took 37 s on the crowded one. Why it suffers so much more than the others is not known.

## Real programs

Eight of Debian's source packages were built with the wrappers or CMake's `FindMPI`, with no change to their code. Their own
checks ran under `shoal run` on small layouts, most of them uneven and drawn at random, on a crowded machine (measured, once).
None needed a call that Shoal lacks, and none hung.

| Program | What ran | Result |
|---|---|---|
| ScaLAPACK 2.2.1 | Both BLACS testers; LU, Cholesky, QR, eigenvalues, SVD and redistribution, on 4 ranks | No failed check |
| hypre 2.26.0 | 297 runs from 15 of its lists | Its scripts pass, and every saved figure is the same |
| MUMPS 5.5.1 | Four examples on 3 and 7 ranks, and a system of 10,648 unknowns on 7 | Right solutions |
| SUNDIALS 6.4.1 | 83 tests, 19 of them parallel, in C and Fortran | All pass |
| PT-Scotch 7.0.3 | 33 tests, 24 of them parallel | All pass |
| Boost.MPI 1.74 | 28 tests, in 60 runs on 1 to 24 ranks | All pass |
| NetPIPE 3.7.2 | Its check of integrity in four modes, within a node and between two | All pass |
| HPC Challenge 1.5.0 | The whole of it, on 4 to 8 ranks | It reports success, but see below |

ScaLAPACK's CMake must be told that `mpif90` is the Fortran compiler, since it links no MPI library itself.

**RandomAccess lost up to 413 updates of two million**, which its rules allow, and none under MPICH. The race is the program's.
It keeps several receives open, stops once `MPI_Waitany` has given it every peer's last message, and cancels the rest, some of
which hold earlier messages. A wrapper around `MPI_Cancel` showed those, complete. `MPI_Waitany` may return any request that is
complete. We suppose that Shoal shows the race because one pass takes in several messages.

It also showed that [polling was slow](waiting.md#spin-or-yield).
