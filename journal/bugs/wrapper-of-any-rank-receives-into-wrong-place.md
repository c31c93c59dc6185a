# A wrapper with a dummy `buffer(..)` received into the wrong place

Found by a model that wrote none of the code, testing Fortran. Case: `wrapper_of_any_rank_receives_into_wrong_place`.

**How it showed.** Given `cells%salt`, its `MPI_Ibcast` wrote to a freed copy, with status 0.

**Cause.** It got C descriptors from [the plug-in](../fortran-buffers.md#the-plug-in). Converting to one hid the signs of the caller's faults.

**Fix.** Such a dummy does not suit C descriptors, unless it is a pointer or allocatable.

**Test.** The cell `assumed_rank_parts/mpi/irecv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
