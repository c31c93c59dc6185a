# A buffer that was passed by `%VAL` or `%REF` crashed

Found by a model that wrote none of the code, testing Fortran. Case: `buffer_passed_by_val_crashes`.

**How it showed.** `MPI_Bcast(%val(address), ...)` crashed with `mpif.h` and `use mpi`. It worked in 0.1.0.

**Cause.** gfortran passes the bare address, and the library took the data for a descriptor.

**Fix.** If descriptors do not suit a file, [the plug-in](../fortran-buffers.md#the-plug-in) gives it bindings that take addresses. The matrix showed that those pass polymorphic arrays wrongly, so these are refused.

**Test.** The cell `by_value/mpi/recv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.

**Cost.** All calls of such a file count as having no interface. With `mpi_f08` it does not compile.
