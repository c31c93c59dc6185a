# A broadcast into a vector subscript delivered nothing

Found by a model that wrote none of the code, testing Fortran. Case: `broadcast_into_a_vector_subscript_is_lost`.

**How it showed.** `MPI_Bcast(depth(wet), ...)` succeeded.

**Cause.** Only buffers that are just written had the attribute which keeps that from compiling.

**Fix.** Those that go both ways have it too.

**Test.** The cell `vector/mpi_f08/replace` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
