# The plug-in could not read some valid buffers

Found by a model that wrote none of the code, testing Fortran. Case: `inherited_component_does_not_compile`.

**How it showed.** An inherited component, a variable of a named `block`, and any buffer of a `select type` from gfortran 14 on did not compile. Nor did a root's broadcast of an expression. The other cases are `named_block_does_not_compile`, `select_type_does_not_compile_with_gfortran_14` and `root_cannot_broadcast_an_expression`.

**Cause.** It refuses what it cannot read, and did not know how the tree shows those. It took every expression for the copy of a variable.

**Fix.** It knows them. To find others, an MPI call was added after each assignment, call and `print` in 4,300 files of gfortran's own tests. What stays unread is the result of an `entry` in an inner procedure.

**Test.** The cell `inherited/mpi/recv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`. So is `in_a_named_block`, and [layered.f90](../../tests/fortran/layered.f90) has the expression.
