# `associate (east => u(grid%nx, :))` sent the wrong elements

Found by a model that wrote none of the code, testing Fortran. Case: `associate_with_a_component_subscript_sends_wrong_row`.

**How it showed.** Without an interface, a row arrived as part of a column, with status 0.

**Cause.** The script split the selector inside its parentheses, and passed what it could not parse.

**Fix.** Nested expressions are parsed by [the plug-in](../fortran-buffers.md#the-plug-in), which refuses what it cannot read.

**Test.** The cell `associated_row_by_component/only/send` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
