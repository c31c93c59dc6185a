# Three kinds of section moved the wrong elements with `mpi_f08`

Found by a model that wrote none of the code, testing Fortran. Case: `associate_of_a_section_moves_wrong_elements`.

**How it showed.** Names for a polymorphic section and for one of `character(:)`, and strings in `class(*)`, gave wrong data with status 0.

**Cause.** gfortran misplaces them, and the script looked only at the line of the call.

**Fix.** A name is followed to its selector by [the plug-in](../fortran-buffers.md#the-plug-in). Strings in `class(*)` are refused as they arrive.

**Test.** The cell `associated_class_section/mpi_f08/replace` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`. So are `associated_deferred_section` and `unlimited_words`.
