# Built with CMake, a section sent the wrong elements

Found by a model that wrote none of the code, testing Fortran. Case: `cmake_build_sends_wrong_section`.

**How it showed.** `names(2:3)` delivered `names(1:2)`.

**Cause.** `FindMPI` drops `-specs`, so no check ran.

**Fix.** The check is in [the plug-in](../fortran-buffers.md#the-plug-in), whose flag CMake keeps.

**Test.** The cell `deferred_component_section/only/send/none/cmake` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
