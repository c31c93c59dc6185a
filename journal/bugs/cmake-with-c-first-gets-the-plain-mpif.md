# Naming `MPI::MPI_C` first ended valid jobs

Found by a model that wrote none of the code, testing Fortran. Case: `cmake_with_c_first_gets_the_plain_mpif`.

**How it showed.** `MPI_Irecv(u(1, :))` was refused as a copy.

**Cause.** The C target's `-I` found the `mpif.h` without interfaces.

**Fix.** The folder that [the plug-in](../fortran-buffers.md#the-plug-in) picks comes before all others.

**Test.** The cell `fixed_component/mpif.h/irecv/none/cmake-c-first` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
