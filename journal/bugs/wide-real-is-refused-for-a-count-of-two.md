# A widened `MPI_REAL` was refused for one count only

Found by a model that wrote none of the code, testing Fortran. Case: `wide_real_is_refused_for_a_count_of_two`.

**How it showed.** `real field(1)` worked with a count of 3, but not of 2.

**Cause.** Reals of 4 bytes were guessed if they would just fill the array.

**Fix.** `MPI_REAL` has [one size](probe-counts-wide-reals-twice.md).

**Test.** The cell `reals_beyond_their_section/mpi/kind/wide` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
