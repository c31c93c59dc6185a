# `MPI_Irecv(cells%depth)` without an interface received nothing

Found by a model that wrote none of the code, testing Fortran. Case: `component_without_interface_receives_nothing`.

**How it showed.** The receive and the wait succeeded, and the cells kept their values.

**Cause.** gfortran makes that copy inline, where the library cannot see it.

**Fix.** It is refused by [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** The cell `component/only/irecv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
