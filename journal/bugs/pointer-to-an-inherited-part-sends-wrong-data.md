# A pointer to an inherited component gave a wrong sum

Found by a model that wrote none of the code, testing Fortran. Case: `pointer_to_an_inherited_part_sends_wrong_data`.

**How it showed.** After `p => cells%depth`, a name for `p(2:5)` summed another component.

**Cause.** A target that [the plug-in](../fortran-buffers.md#the-plug-in) could not read was taken to be harmless.

**Fix.** It is doubted, and inherited components are read.

**Test.** The cell `associated_pointer_inherited/mpi/recv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
