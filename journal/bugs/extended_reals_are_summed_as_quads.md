# A `real(10)` buffer is summed as IEEE quadruple, with success

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/extended_reals_are_summed_as_quads) is expected to fail. No fix has been tried.

**Kind.** Wrong answer, with no fault. MPI's `MPI_Type_match_size` is ambiguous here, so the most that can be asked is a refusal.

**Promise.** P145: a buffer whose kind differs from its datatype is handled rightly or refused. "What cannot be told" in docs/fortran.md lacks this.

**What happens.** `selected_real_kind(18)` is the x87's kind 10, in 16 bytes. `MPI_Sizeof` and `MPI_Type_match_size` give `MPI_REAL16` for it. A sum through `mpi_f08` is then garbage, with status 0.

**Control.** `selected_real_kind(30)` gives 4.50. `MPI_Type_create_f90_real(18, ...)` is right too.

**Cause** (read). `Number` (crates/mpi/fortran/src/number.rs) has only the size, so both formats are `Real(16)`.

**Suggested fix.** gfortran's own descriptor lacks the kind, but a C descriptor has it (`_kind` in c_descriptor.rs), and the plug-in sees `(REAL 10)`. Ask for C descriptors for such a buffer, and refuse a predefined operation in the other format. Failing that, list it on the page.

**Last release.** Has it too.
