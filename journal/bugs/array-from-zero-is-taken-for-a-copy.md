# An array with bounds from 0 was taken for a copy

Found by a model that wrote none of the code, testing Fortran. Case: `array_from_zero_is_taken_for_a_copy`.

**How it showed.** `MPI_Ibcast` ended the job for a dummy of assumed rank, a function's pointer and a Cray pointee.

**Cause.** gfortran's copies have bounds from 0, and in these cases it keeps the program's own.

**Fix.** Such a file gets C descriptors from [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** The cell `assumed_rank/mpi_f08/irecv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`. Also `valid_calls_that_look_like_refused_ones_work` in [fortran.rs](../../tests/suite/interface/fortran.rs).
