# `MPI_FLOAT` and `MPI_DOUBLE` were not held against their buffers

Found by a model that wrote none of the code, testing Fortran. Case: `kind_check_skips_most_datatypes`.

**How it showed.** Under `-fdefault-real-8` they gave wrong sums with status 0.

**Cause.** The check knew 14 datatypes, and passed the rest.

**Fix.** It knows every predefined one, and asks the C library how any other was made.

**Test.** The cell `floats/mpi/kind/wide` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.
