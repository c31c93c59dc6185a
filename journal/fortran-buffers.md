# Fortran buffers come with gfortran's own descriptors

**The problem.** Three programs got wrong data with success: `p(2:3)` after `p => cells%depth` in `mpi_f08`, `MPI_Irecv` into `u(1, :)` with `use mpi`,
and `MPI_REAL` under `-fdefault-real-8`.

## How to declare a buffer

We passed each kind of argument to each kind of dummy, and printed what arrived. With gfortran 12.2:

| Argument | `bind(c)`, `type(*) b(..)` | `type(*) b(..)` | `class(*) b(..)` | `b(*)` |
|---|---|---|---|---|
| `u(2, :)` | right | right | right | a copy |
| `cells%salt` | right | a copy | **wrong** | a copy |
| `p(2:3)`, with `p` set in this procedure | **wrong** | a copy | **wrong** | a copy |
| `p`, a dummy or a component | right | right | right | **wrong** |
| `p(2:3)` of such a `p` | **wrong** | **wrong** | **wrong** | **wrong** |

gfortran 16.2 is the same but for `class(*)`, so a probe at build time would gain nothing.

- A C descriptor of the wrong `p(2:3)` has the same fields as a right one of `cells(1:2)%salt`. Only refusing every section with gaps would be safe.
- `b(*)` for blocking calls was the first plan. It would have made the fourth row wrong.
- gfortran's own descriptor shows both dangers. A copy has bounds from 0, where the program's arrays have bounds from 1. A pointer to a component has a span larger than its element.

So all bindings use that one. The price: a nonblocking call on `cells%depth`, and the fourth row, were right in `mpi_f08` and are now refused. A scalar `c_ptr` arrives as its value
and not its address, so it is refused too. A function's pointer result with bounds from 0 is taken for a copy. In `use mpi` the procedures are renamed and not generic, to keep sequence association.

No dummy that we tried gets the right address for `names(2:3)` of an array of deferred length, with or without an interface.

## The cases that only the manual covered

Three still succeeded with wrong data: the last two rows without an interface, a nonblocking call on `u(1, :)` without one, and `names(2:3)`. gfortran 16.2 has the same faults.
Trying variants found a fourth: a component of `character(:)` can arrive with a length of 0, so its gaps were not seen.

Before a call without an interface, gfortran gives the descriptor to `_gfortran_internal_pack`, and that shows the span.

| Way to see it | Result |
|---|---|
| `-finline-arg-packing` | Pointers are never packed inline, so they stay wrong |
| The linker's `--wrap` | By reasoning: a weak reference to the original is null with `-static-libgfortran`, and a strong one fails in a C++ program that CMake links with the Fortran flags |
| The library exports that function and its inverse | Chosen. It needs no flag at the link. With a static libgfortran it makes the copies itself |

At `-O1` and above other arrays are packed inline, which `-fno-inline-arg-packing` prevents. At first every file got that. But a call that passes a column of 4 doubles then took 12 ns and not 3.4 to 5.0,
and one of 64 took 32 to 35 ns and not 28 to 45 (measured, twice each). So only files with a nonblocking call get it, except under CMake's `FindMPI`, where nothing can tell them apart.
 A copy is refused only if it is unpacked right after the nonblocking call that kept it.
A routine that is given a copy, and waits for its own request, is valid.

`names(2:3)` is wrong because gfortran works out the size of an element as the procedure begins, before it has a length. Its descriptor equals that of a right `fixed(1:2)`, and models do broadcast arrays of names.
So a script reads gfortran's parse tree. For 100 routines that include `mpif.h`, that doubled the time to compile (6.2 to 14.1 s of processor time, on a crowded machine).
Trying 22 kinds of valid argument for false refusals found none, but a fifth wrong answer: after `associate (r => u(1, :))` or `select rank`, gfortran passes `r` to a call without an interface unpacked.
The script refuses that too, even where the selector is a pointer or of assumed shape and might have had no gaps.
Only a file with an MPI call, and with `character(:)`, a component or such a construct, is parsed twice. CMake's `FindMPI` drops `-specs`, and nothing that it keeps can run a script but `-fplugin`.

## `MPI_REAL`

Letting it follow `kind(1.0)` would break a model that uses it for `real(4)` under `-fdefault-real-8`, as the first release's manual allowed. So it becomes a handle that a buffer's descriptor resolves.
Adding `-fdefault-double-8` in the wrapper was rejected: it changes the program's arithmetic.

`mpif.h` cannot always have interfaces, since they are Fortran 2018 and assume gfortran. At first `mpifort` picked among three forms, and gave blocking calls interfaces only when reals were widened.
That left the fourth row wrong in valid programs, so the form with interfaces now has them all. That costs 23 ms for each routine that includes it, against 10 ms. MITgcm took 38 s of processor time to build, as before.

## Telling the flags without `mpifort`

| Way | Result |
|---|---|
| A specs file, by which gfortran itself picks the folders | Chosen. It replaces the wrapper's own reading of the flags, and pkg-config carries it |
| The same for CMake | `FindMPI` keeps only `-f`, `-D` and `-I` |
| `-frecord-gcc-switches`, read from the program's file as it is loaded | Chosen for CMake. It cannot tell one source file from another |
| The plain `mpif.h` for CMake | It refused every `MPI_REAL` of a widened model. The one with interfaces fails only under an old `-std`, and as it compiles |

## What the first version broke

A second reader ran programs in the styles of ocean models on the first release and on this design.

- Mended: ignored buffers of another type, `MPI_REAL` for `real(4)` in constructors and in `MPI_Get_count`, a receive whose count exceeds its section, and profilers that wrap `mpi_send_`, which were silently passed by.
- `MPI_Type_size(MPI_REAL)` stays refused. A program may size memory by it, and no later buffer would show a wrong guess.
- Not mended, since an interface causes them: `z%re`, which crashes gfortran under every attribute that we tried; a scalar of `class(*)`, whose descriptor is that of a `c_ptr`; and two modules that export `mpif.h`.
- A wrong guess: `external MPI_Irecv` beside the generic interface compiles, and gets the descriptors.

MITgcm's baroclinic gyre prints the same 645 monitor lines on four ranks with both. Eight of FMS's `mpp` tests pass with both under `-fdefault-real-8`, as do the same 47 of 54 files of MPICH's Fortran 77 tests.

## Measured

On a busy machine, with `use mpi` on one rank, two runs of the best of 7:

| | Before | After |
|---|---|---|
| Allreduce of 8 bytes | 0.19 to 0.25 us | 0.20 to 0.26 us |
| Sendrecv of 8 strided doubles | 0.19 to 0.27 us | 0.43 to 0.45 us |
| Sendrecv of 16,384 strided doubles | 138 to 142 us | 155 to 165 us |
| Compiling 200 routines that include `mpif.h`, once | 1.3 s | 4.8 s |

Of 137 source files of MPICH's Fortran tests, each built as a program and run on two ranks, the same 122 pass before and after.

Strided blocking calls were then made faster in two ways. A short message is copied and gets no datatype, which is the first row.
Copies move whole numbers along rows, where they had divided for each run and compared each byte, which is the next three.
In microseconds, at `-O2` on one rank of a busy machine, the best of 300:

| | First release | Descriptors | Now |
|---|---|---|---|
| Send and receive of 8 strided doubles | 0.34 | 4.4 | 0.51 |
| Sendrecv of 8 strided doubles | 0.20 | 0.39 | 0.28 |
| Sendrecv of 16,384 strided doubles | 45 | 154 | 35 |
| Sendrecv of a face of 2 x 62 x 50 doubles | 21 | 48 | 9.2 |
| Isend, Irecv and Waitall of 8 contiguous doubles | 0.20 | 0.25 | 0.30 |
| Allreduce of 8 bytes | 0.18 | 0.22 | 0.23 |

## The plug-in

Each check above passed unless it recognised a fault, and each way to build had its own means of turning it on. So CMake, `-flto` and `10 end if` each turned one off in silence.
One plug-in of gfortran's has replaced the script, the specs file and the resizing of `MPI_REAL`. It serves every build, and refuses what it cannot read.
It uses nothing of GCC's, so it needs no headers and loads into any version.

[The matrix](../tests/fortran/matrix) chose its rules. It also found that gfortran 12 moves an allocatable array's own address to describe `h%cells%salt` to C,
and that optimised persistent sends without an interface can send wrong data unless `-fno-tree-pta` is given.

The cost is one more pass of gfortran's front end for each file, and at least two for one with MPI buffers.

### A whole allocatable array

One such buffer used to cost its whole file the C descriptors, so that `floats%depth` in another call ended the job. Only its strides are in doubt: after `x = pack(...)` gfortran never sets their unit.
A choice of descriptor for each call would need a module for each mixture, and the optimiser merges calls, so the assembly cannot tell them apart either. But such an array is contiguous.
So where no call of that procedure in the file has gaps in that argument, its stub sets the strides, and the file keeps its C descriptors. A file that broadcasts both an allocatable array and a section still loses them:
a stray unit looks just like the strides of `cells%depth`.

That stub trusted the parse tree, and [gave wrong answers](bugs/stub-overwrites-real-strides.md). It now checks the strides, and replaces only those that no section can have.

### The matrix

Four cells of each form, 1,816 in all.

| Shoal | gfortran | Right | Refused | gfortran crashes | Wrong, or the program crashes |
|---|---|---|---|---|---|
| 831c106 | 12.2 | 1,124 | 117 | 12 | 563 |
| 8e622f71 | 12.2 | 989 | 289 | 24 | 514 |
| With the plug-in | 12.2 | 1,210 | 557 | 23 | 26, all of the kinds below |
| With the plug-in | 16.2 | 1,207 | 585 | 0 | 20 of those kinds, and 4 of [one more](bugs/gfortran-16-bracketed-parts.md) |

Sixteen cells that were right at 8e622f71 are refused. Fourteen are `associate` names that are wrong with other flags, calls or targets, or that cannot be shown to be right.
One is `real(4)` as a widened `MPI_REAL`, and one a function's array from 0 with `mpif.h`, to which CMake used to give no interfaces.
Of those that were right at 831c106, 63 are refused, 4 crash gfortran, and one without the plug-in is wrong.

The whole matrix has 338,712 cells, and at 0.75 s each would take 70 hours of processor time for each compiler. It has not been run.
`make fortran-matrix CELLS='--axes 3 --sample 1'` takes every form with every binding and call, each under one set of flags and one build. None of those 8,546 failed:

| gfortran | Right | Refused | gfortran crashes | Wrong or crashed, of the kinds below |
|---|---|---|---|---|
| 12.2 | 5,488 | 2,731 | 122 | 205 |
| 16.2 | 5,508 | 2,872 | 0 | 166 |

All of the last column were [built with flags by hand](bugs/flags-by-hand.md), before arrays of strings were refused there.

That sample, by then of 8,561 cells, was run again in a shuffled order with the plug-in of 55efb2f0. None failed, and all of the last column were again built with flags by hand:

| gfortran | Cells run | Right | Refused | gfortran crashes | Wrong or crashed |
|---|---|---|---|---|---|
| 12.2 | 8,561 | 5,505 | 2,729 | 122 | 205 |
| 16.2 | 7,789, until time ran out | 5,017 | 2,621 | 0 | 151 |

Both runs met every pair of binding, call, flags and build. They met 89% and 88% of the pairs of form and flags, and 87% and 85% of those of form and build.
The library was 55efb2f0's, or 05d0de2f's for a third of the first row. The comparison with 831c106 and 8e622f71 was not repeated.

### Other programs

`make solver-tests` passes as a whole: 40 tests of Global Arrays, 70 of ScaLAPACK and 8 runs of MUMPS. In an earlier run, at low priority on four cores that other work had filled, five of the 40 ran past their limit of 120 s.
The same tests all passed again with 55efb2f0.

- Global Arrays passes 40 of 45 tests, one of them only on a single node. [The other five](../tests/upstream/excused.txt) fail under MPICH 5.0.2 too. It is built with [its default of wide integers](bugs/global-arrays-needs-narrow-integers.md).
- ScaLAPACK passed 68 of 70. Under MPICH those two passed, and `xdlu` failed in the same way. Both pass once four of its routines get `-finit-real=zero`, so it is now built with that.
- The four simple examples of MUMPS are right on 2 and 6 ranks.

## What no library can see

- Without the plug-in, a misplaced section or an inline copy has the address and descriptor of a right buffer, and a module's constants show no flags.
- Without an interface, `MPI_FLOAT` for widened reals is the same call as one for `real(4)`.
- After `associate (x => p)`, where another file has pointed `p` at parts, gfortran gets even `x(2)` wrong. The name is broken in every use.
