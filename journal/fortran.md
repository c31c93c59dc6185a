# The Fortran bindings

All seven ocean models that we surveyed are Fortran: three include `mpif.h`, two `use mpi`, two `mpi_f08`.

## A client of the C ABI, in a library of its own

The procedures could call the implementation directly, inside `libmpi_abi`. Then a profiler that wraps the C functions
would miss Fortran's calls, and the ABI's library would export more than the ABI. So `libmpi_fortran` is Rust generated
from the same table, in which `mpi_send_` calls `MPI_Send` and `pmpi_send_` calls `PMPI_Send`. A call that C gains works
in Fortran with no change. Only the modules need gfortran, and they hold no code but the handles' comparisons.

Measured, two ranks of one node, an 8-byte allreduce, best of 7 runs of 50,000: 0.379 us from C, 0.377 from `use mpi`
and 0.396 from `mpi_f08` (with gfortran's own descriptors; see below). With C descriptors, on a busy machine, they were
0.77, 0.78 and 0.81.

The price is that callbacks and attribute values must be adapted from outside. Operations and error handlers need
nothing, since C passes their arguments by reference too. Attribute callbacks get a state that is never freed, and each
distinct value a cell, which is also how C comes to see a Fortran value as the integer's address.

## Sentinels

`MPI_IN_PLACE` and the rest are common blocks, compared by address. As Rust statics they made the linker warn that their
size had changed, since a static is padded to its alignment. They are now defined in assembly, and the
tests link with warnings as errors.

## Sections with gaps

A datatype made from the descriptor serves a send, receive or broadcast of a predefined type: nothing is copied, and the
request is an ordinary one. It cannot serve a reduction, where two sections of different shapes share one datatype, nor
displacements or a derived type, which count as if there were no gaps. In a blocking call those get a contiguous copy.
Requests had one too, [which lost data](bugs/fortran-sections.md).

Measured, two ranks exchanging a face of 16,384 doubles 528 bytes apart: 0.19 ms by datatype and 0.59 ms by copy, on a
busy machine. An earlier run, before other changes to the library, had 1.1 and 0.6 ms.

**A wrong guess.** The first version took gfortran's own descriptors, to spare the conversion to `CFI_cdesc_t`. But for
such a procedure gfortran 12 copies `cells%depth`, and even a pointer to it, into a temporary, whatever `ASYNCHRONOUS`
and `TARGET` say. A nonblocking broadcast then wrote to freed memory. For a `BIND(C)` procedure it passes the section. But C descriptors hide a worse fault, so [the bindings went back](fortran-buffers.md).

## Aborting

`MPI_Abort` skips exit handlers, so a model's last line stayed in gfortran's buffer. The library now flushes it, in a
thread with a deadline, since the flush waits for a unit that the aborting thread is writing to. gfortran's "all units"
leaves out those from `NEWUNIT=`, which the test found. That flush crashed in real models: see [error-path](error-path.md).

## Programs from outside

Measured with gfortran 12, on uneven layouts of emulated nodes. None of these programs is in the repository.

**MPICH's Fortran tests**, without those of files, one-sided calls and spawning, built with
`-O2 -ffpe-trap=invalid,zero,overflow -fconvert=big-endian`:

| From | f77 | f90 | f08 |
|---|---|---|---|
| MPICH 4.2.1 | 59 of 63 | 72 of 77 | 87 of 92 |
| MPICH 4.0.2 | 58 of 62 | 65 of 75 | 87 of 92 |

They found one gap, since closed: the `_INTEGER` combiners that MPI-3.0 removed. What still fails:

- `baseenv` (3) knows no MPI version 5. `attrlang` (2) needs `MPI_Win_create`.
- `allctypes` (3) wants names for `MPI_LB` and `MPI_UB`, and two names for `MPI_C_COMPLEX`, which is one handle in the ABI.
- `infocrenv` (3) wants the same keys before `MPI_Init` as after. We learn the job's size only then.
- `greq` (3) wants a callback to change the program's own `extra_state`. The standard makes that an input, and keeping
  its address would break a caller that passes an expression.
- Five of 4.0.2 do not compile with a `use mpi` that has interfaces: four pass a scalar for an array or the reverse, and
  one defines `MPI_Send` while using the module. All five pass as 4.2.1 has them.

**MUMPS 5.5.1**, a sparse solver on `mpif.h`, built unchanged, with its own stand-ins for ScaLAPACK, whose source we
could not get. It solved a distributed Laplacian of 13,824 unknowns to 7e-15 in its three symmetry modes, on 1, 6 and 12 ranks.

**The standard's list of arguments**, as MPICH 4.0.2 carries it, was compared with the modules. No procedure's argument had
a wrong keyword, intent, rank or `LOGICAL` mark. A few inputs have no intent, and the attribute callbacks' interfaces have
C's argument names. Calls newer than MPI-4.0 remain unchecked.

**Builds.** `mpif.h` works under `implicit none`, in modules, through cpp and at 72 and 132 columns, and `use mpi` with
`only:` lists, from `-std=f95` on, with `-flto` and with `-fcheck=all`. `-pedantic` and `-Werror` reject an `mpif.h` program
that gives one routine buffers of two types. Our shared module was called `mpi_common`, and hid a program's own of that name.
