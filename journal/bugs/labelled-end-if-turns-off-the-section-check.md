# `10 end if` turned off the check of sections

Found by a model that wrote none of the code, testing Fortran. Case: `labelled_end_if_turns_off_the_section_check`.

**How it showed.** `names(2:3)` compiled, and sent the wrong strings with status 0.

**Cause.** gfortran 12 dies as it prints that statement, and the script ignored its status.

**Fix.** The parse tree of a copy without such labels is read by [the plug-in](../fortran-buffers.md#the-plug-in). A file is refused if its code has an MPI call that the tree does not show.

**Test.** The cell `wrong_after_a_labelled_end_if/mpi/send` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`. Also `a_file_whose_parse_tree_cannot_be_read_does_not_compile_if_it_passes_a_buffer` in [fortran.rs](../../tests/suite/interface/fortran.rs).
