# A section of reals was refused as one of strings

Found by a model that wrote none of the code, testing Fortran. Case: `real_section_is_taken_for_strings`.

**How it showed.** It was enough that another type had a `character(:)` component of the same name.

**Cause.** Components were recorded by their bare names.

**Fix.** The type of each reference is followed by [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** The cell `owned_row/mpi_f08/send` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
