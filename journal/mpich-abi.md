# MPICH's ABI

## The problem

`pip install mpi4py` gave a module that could not be imported, and conda-forge's h5py and PETSc ran on their own MPICH. All of them are built for `libmpi.so.12`.

## Options

| Way | Verdict |
|---|---|
| Build the whole library a second time, with MPICH's constants and status | No cost for a call, but twice the build, and every check of a handle would have two forms |
| An adapter over the standard ABI, generated from the same table | Chosen. It has no objects of its own, so it cannot disagree with the library |
| For Fortran, an adapter over `libmpi_fortran` | That library calls `PMPI_Send` by name, and would get the adapter's. So the Fortran procedures are in the adapter, and share the generator's conversions and five modules with Shoal's own |

## What needed care

- **Handles.** Shoal's are positive integers, and run through values that are MPICH's predefined ones: its 352nd operation is `MPI_MAX`. The program gets them with the sign bit set. Five predefined
  datatypes have that bit too, and the five handles that would look like them take numbers that no handle has. So the translation is exact, and has no table of live objects.
- **Error codes** keep their text, since only the seven bits of the class are permuted. A callback's own code comes back as it was.
- **Operations and error handlers** have no extra state, so each different function gets one of 1,024 trampolines.
- **Outputs** start as a value that no call gives, and are stored only if they have changed. So `MPI_Test` leaves a status alone, and `MPI_ERROR` stays.
- **`MPI_BSEND_OVERHEAD`** is 96 for MPICH and 512 here, so a buffer of just the right size would have been refused. The adapter tells the library.
- **The switch** is `shoal mpich PROGRAM`, and no option of `mpiexec`, so that it works under `srun` too. It preloads, since conda's run paths come before `LD_LIBRARY_PATH`.
  The libraries are in `lib/mpich`, or an installation in `/usr/local` would take over every MPICH program on the machine. Only the wheel has them in `lib`, where mpi4py looks.
- **A block of 19** in a distributed array is the standard ABI's `MPI_DISTRIBUTE_DFLT_DARG`. It is refused.

## A wrong guess

The library finds mpi4py's hidden communicators by the addresses of a function and a handle, which the adapter replaces. So the adapter first passed on the originals. But mpi4py's wheel
never calls `MPIX_Comm_revoke`: its source turns ULFM off for MPICH. The mechanism was deleted. With that wheel, `Shrink` is a duplicate and `Agree` an allreduce, and the resilient loop works.

## Evidence

Of 102 cases of the C tests, built with MPICH's header, 99 passed at the first run. One passes MPICH's handles on purpose. Two ran out of their 40 s on busy cores. One of these takes
a huge array of requests one by one, and the adapter translates the whole array in each call.
mpi4py's tests found one gap, `MPIX_C_FLOAT16`, which became `MPI_REAL2`, [wrongly](#the-two-wheels).

Through `shoal mpich`, on the layout `2,1` of one machine, conda-forge's h5py 3.16 and PETSc 3.25, with hypre and MUMPS, gave right results. A paused node was an error after 7.2 and 7.3 s.
A program built with MPICH 5.0.1's own `mpif.h` ran, and a C++ error handler could throw through the adapter.

## The cost of a halo

The aim is at most 5% more. callgrind counted 2,000 exchanges in a release build, each of four `MPI_Irecv`, four `MPI_Isend` and an `MPI_Waitall` with statuses. One rank exchanged with itself, so that no waiting is counted.

| Each message | Instructions for an exchange | Through `shoal mpich` | More |
|---|--:|--:|--:|
| 8 bytes | 6,315 | 7,717 | 22% |
| 1 KiB | 6,819 | 8,232 | 21% |
| 16 KiB | 75,019 | 76,701 | 2.2% |

So the aim is missed for short messages. The last row flatters it, since callgrind may count a string copy byte by byte.
The adapter's own code takes about 1,600 instructions: 77 for each send or receive, and 970 for the wait, which fills, compares and translates eight requests and eight statuses. That is the place to begin.
Times for two ranks, at a load of 440 on 32 cores, were too noisy to judge. The best of five runs took 1.95 and 2.07 us for 8 bytes, and 10.3 and 10.5 us for 16 KiB.

### A second try

The arrays now say in their type whether they are read, so a wait no longer compares whole statuses. Only datatypes dodge the five pairs, and a rank or tag that is not negative passes by one branch.
The adapter's own instructions fell from about 1,600 to 1,160: 62 for a send or receive, and 650 for the wait. That is still 18% of an exchange.

Separate jobs differed by more than the effect. So one process timed batches of 100 exchanges in turn, through the adapter and straight into `libmpi_abi.so.1`. These are the medians of 101 ratios, in three alternating runs on a busy machine:

| More time, in % | 8 bytes, before | After | 1 KiB, before | After | 16 KiB, before | After |
|---|---|---|---|---|---|---|
| 1x2 | 21, 18, 11 | 11, 11, 10 | 16, 8, 6 | 8, 5, 7 | 6, 3, 3 | 3, 3, 2 |
| 1x8 | 9, 7, 17 | 7, 6, 12 | 8, 9, 4 | 4, 6, 4 | 0, 2, 1 | 0, 2, -1 |
| 2x4, emulated | 0, 1, 1 | 2, 1, 1 | 3, -1, -3 | 1, 0, 2 | 0, -3, 1 | 1, 1, 0 |

So the aim holds between nodes and at 16 KiB, and is missed for short messages inside a node, by about 0.15 us an exchange. Translating nine calls cannot fit in the 300 instructions that 5% would allow.
Only entry points that take MPICH's handles inside the library itself would do, which is the first option above.

## valgrind

See [valgrind](valgrind.md).

## The two wheels

The first run of `tests/run prebuilt` passed 1,733 of mpi4py's tests and failed 16,585 tests and subtests, from two causes.

- **`MPIX_C_FLOAT16` shared `MPI_REAL2`'s handle**, so `MPI_Type_get_contents` gave back the latter. The wheel was built with an MPICH that has no `MPI_REAL2`, and could not read any datatype that had a float of 16 bits.
  Preferring the other name would only have moved the fault. It now has a handle of its own, in a number that the standard ABI leaves unused.
- **The two excuses for the wheel had never applied.** They asked for the vendor, which mpi4py reads from the library's version. They now go by the name of the module that was loaded.

The second run passed those tests, and then a resilient script could not import mpi4py. Its keeper preloads `libmpi_abi.so.1` into the interpreter, so mpi4py saw the standard ABI, for which its wheel has no module.
`shoal mpich` had hidden that, by preloading the adapter first. The keeper now does so too, if the adapter is loaded.
