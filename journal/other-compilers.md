# The Fortran modules for any compiler

## The problem

Of the 87 batch machines that E3SM and CESM list, 64 default to a compiler that is not GNU's. Shoal's modules were `.mod` files of one gfortran, which flang
rejects with "bad character (0x1f)". Their source, compiled by hand, passed flang's descriptors to code that reads gfortran's.

## The design

The generator writes the modules a second time, as plain Fortran 2018, in which each procedure with a buffer is `bind(c)`. `mpifort` compiles that on first use
(2.8 s with flang 19, on busy cores) into the user's cache. The key is the compiler's path, its `--version`, the flags that widen `REAL`, and the source. The modules'
object code is an archive, so no program depends on the cache.

The standard fixes only three members of a C descriptor. There were three ways to learn the rest:

| Way | Verdict |
|---|---|
| Compile C against the compiler's `ISO_Fortran_binding.h`, as MPICH and Open MPI do | It needs a C compiler, and the right header. Behind a wrapper such as `ftn` the wrong one is easily found, which gives wrong strides and no error |
| A table of known layouts, chosen by the `version` member | Only for compilers that we have seen, and the number is no vendor's mark: gfortran's is just 1 |
| Pass samples of known shape and type as the program loads, and find the members in them | Chosen. It needs no header, and a layout that does not fit the samples is refused |

So `samples.f90` passes a strided section of 7 by 11, arrays of ranks 1 to 3, and one of each type. `dialect.rs` finds the offsets of the rank, the extent, the stride and the
type's code. CI tries this with gfortran under another name, whose layout and codes differ from flang's.

## What the matrix showed

The first sample, of 960 cells of the two modules with flang 19, had 890 right and 28 refused. The other 42:

| Cells | Cause | What was done |
|---|---|---|
| A vector subscript in a receive | flang passes a copy, and says nothing. `asynchronous` makes gfortran refuse it, but not flang | Written buffers are `intent(inout)`, so it does not compile. The cost is that an `intent(in)` array at a broadcast's root does not either. The result of a reduce or a gather is left out, since ranks that are not the root often pass `0` |
| A vector subscript in a persistent send, or in `MPI_Get_address` | The same copy | The send is [refused as the copy is freed](#copies-in-nonblocking-calls). `intent(inout)` there would refuse every `intent(in)` array in an `MPI_Isend` |
| `-fdefault-real-8` under CMake | CMake asks `mpifort` for its flags once, and never shows it the project's | Most such calls are refused by their buffers. `MPI_Type_size`, `MPI_Get_count` and a count that happens to fill the buffer are wrong, as with gfortran without the plug-in. Not promised, and documented with its remedy |
| A `class(cell)` array whose elements are of an extended type | The cell means the elements without the added part, and the descriptor rightly has them whole | The cell is left out for these compilers |
| `%VAL`, `%REF`, a dummy `type(*) :: x(*)`, and dummies of assumed rank | Not standard, or "not yet implemented" in flang 19 | They do not compile |

`mpif.h` has no interfaces with these compilers, as with any other MPI. Interfaces in standard Fortran do not fit its rule of one line of 66 columns for each statement.

## Units in the resilient loop

A commit flushed only gfortran's units, and only those were put back in place after a recovery. [A trial](trial-of-sites.md) showed that a model built with flang then lost 100 of its 200 records, with status 0.

| Way | Verdict |
|---|---|
| Call flang's runtime, as is done for gfortran's | It is linked statically, its call for all units has a C++ name, and the next compiler would lose records again |
| Stand before `MPIX_Run_resilient` and `MPIX_Checkpoint_commit`, in standard Fortran | The first mend. A loop or a commit that was called from C passed it by, and so did units above 9999. Both lost records with status 0 |
| Have the modules' code give the library a function as it loads | The function could be unloaded |
| Link three functions in standard Fortran into the program, and have each commit find them by name | Chosen. A note of `blocks.c` leads to them even in a stripped file |

A commit asks about each unit from -4096 to 9999, and flushes those that can write. With flang 19 that took the best of 200 empty commits from 0.38 to 0.87 ms, on busy cores.
Higher units are found by `inquire(file=)`. flang compares the name as the program has spelt it, so the library tries each tail of each path that it has seen opened.
Standard Fortran cannot seek in a sequential unit, so the loop refuses a file that is open for writing as it begins. That includes input which was opened without `action='read'`.

A driver in C may link flang's runtime by hand, and then has no such functions. It is refused if it has an open file of no known owner. The runtime is known by a text of its own, which outlasts stripping.
That also refuses a C++ stream in such a program, since a descriptor does not say who has opened it. Intel's text was read from its runtime, and no program of ifx was run. Cray's and NVIDIA's runtimes are not recognised.

Tried with flang 19: a stripped program, a driver in C, and Fortran in a shared library, each linked with and without `mpifort`. All kept their records or were refused.

## Copies in nonblocking calls

[A trial](trial-of-sites.md#cells-that-stay-wrong) ruled that these cannot be told, since a copy's descriptor is that of any array. That was wrong: the copy is freed as the call returns, and no right program frees a buffer under its request.

| Way to see that | Verdict |
|---|---|
| Ask `malloc` at the wait whether the block is free | It may have a new owner by then |
| A hidden `free` in the program | It would also hide that of an allocator which the program links in |
| `-Wl,--wrap=free`, with a wrapper in standard Fortran | Chosen. The library already kept each thread's last buffers for gfortran's packing |

Each `free` of the program's own code gains a call and a look at a thread's variable, and each nonblocking call of the modules takes a lock. Neither was timed.
In 374 cells of the matrix with flang 19, one for each form in `mpif.h` and in `use mpi`, with a receive or a persistent send, 256 were right and 111 refused, and 6 did not compile.
One was wrong: an `associate` name for a vector subscript, whose copy lives on while the array changes. That is so without MPI too, and with gfortran: the language makes such a name a value, and [this program](../tests/docs/without_mpi/associate_vector.f90) shows it. The library sends what the name holds.
Nothing is freed under a request if the copy is on the stack, or if the call is blocking or only takes an address. Those are still not promised.

## A whole model

`tests/run other-compilers` builds `examples/fortran/waves.f90` with flang 19, by `mpifort` and by CMake. On 3x2 both have gfortran's digest, also after a node is killed.
The example itself does not compile there, since it protects arrays without a count, so the trial adds the counts. Following an array needs its descriptor to stay in place, which standard Fortran does not promise.

A sample of 76 cells, mostly of vector subscripts, had 21 right and 32 refused. The other 23 were wrong or crashed, each of a kind that is not promised, and each also fails with no MPI.

## Not tried

ifx: PyPI has only Intel's runtime, and conda-forge no compiler. flang 22 from conda-forge compiles the modules and refuses the vector subscript, but its runtime could not be had, so nothing was linked.
