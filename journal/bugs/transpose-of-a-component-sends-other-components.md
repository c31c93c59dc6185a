# `transpose(cells%salt)` sent the other components

Found by a model that wrote none of the code, testing Fortran. Case: `transpose_of_a_component_sends_other_components`.

**How it showed.** The sum was wrong, with status 0.

**Cause.** gfortran swaps a descriptor's dimensions in place of a copy, and forgets the component.

**Fix.** A transpose has the dangers of its operand, and that of a part of each element does not compile.

**Test.** The cell `transposed_parts/mpi/send` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
