# A `real(10)` buffer was summed as IEEE quadruple, with success

Found by a model that wrote none of the code, testing Fortran. 8e622f71 has it too.

**How it showed.** `MPI_Sizeof` and `MPI_Type_match_size` give `MPI_REAL16` for the x87's kind 10, which has 16 bytes. A sum was then garbage. So was one of `real(16)` as `MPI_LONG_DOUBLE`.

**Cause.** gfortran's own descriptor has only the size of a real.

**Fix.** A file that has such reals and a reduction gets C descriptors, which have the kind, and a predefined operation in the other format [is refused](../../crates/mpi/fortran/src/format.rs).
A file that cannot have them, as with `mpif.h`, is marked with the kinds that it has. Its operands are judged by the marks of the whole program.

**Test.** `in_every_binding_reals_of_16_bytes_are_reduced_in_their_own_format_or_refused`. Its program got a wrong sum before.

**Cost.** A marked file is not optimised at link time. With both marks, a right sum by the datatype of `MPI_Type_match_size` is refused, since the call equals the wrong one.
With both marks a datatype that the program names itself is believed, as it is without the plug-in: refusing it would end every right sum of that kind.

[Stubs](allocatable_extended_reals_are_summed_as_quads.md) have since replaced the marks.
