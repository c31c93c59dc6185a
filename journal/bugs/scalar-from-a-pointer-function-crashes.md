# A scalar that a function points to crashed, or sent other data

Found by a model that wrote none of the code, testing Fortran. Case: `scalar_from_a_pointer_function_crashes`.

**How it showed.** `MPI_Allreduce(energy(), ...)` died of SIGSEGV.

**Cause.** gfortran passes the bare address where the interface asks for its own descriptor.

**Fix.** Such a file gets C descriptors from [the plug-in](../fortran-buffers.md#the-plug-in), or does not compile.

**Test.** The cell `pointed_function/mpi_f08/send` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
