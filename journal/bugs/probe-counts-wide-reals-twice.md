# `MPI_Get_count` gave twice the count under `-fdefault-real-8`

Found by a model that wrote none of the code, testing Fortran. Case: `probe_counts_wide_reals_twice`.

**How it showed.** After a probe, 5 reals were counted as 10.

**Cause.** `MPI_REAL` took its size from buffers, and 4 bytes were guessed before the first.

**Fix.** Under the flag it always has 8 bytes. A buffer can refuse that size, but not change it.

**Test.** The cell `probe/mpi/kind/wide` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.

**Cost.** `real(4)` as `MPI_REAL` is refused under the flag. The last release allowed it, but such a program makes the same `MPI_Get_count` call and needs the other answer.
