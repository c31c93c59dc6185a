# An object of the last release with `-fdefault-real-8` ended in `MPI_Type_vector`

Found as a lead by a model that wrote none of the code, testing Fortran. It was a regression.

**How it showed.** By the manual of 8e622f71, `MPI_REAL` in a derived datatype has 4 bytes, and beside a buffer has that buffer's size. Such an object was refused in both uses with `real(4)`.

**Cause.** [Its `MPI_REAL` could mean only 8 bytes](old-objects-real-16.md).

**Fix.** It takes its buffer's size again. A derived datatype is made with 4 bytes, and no call but one whose buffer confirms that may use it first. So no guess reaches the program.

**Test.** `it_may_mean_reals_of_4_bytes_as_that_release_allowed`, whose two valid cases were refused before.

**Still refused.** `MPI_Get_count` of that `MPI_REAL`, unless all its buffers have had 8 bytes. [The guess gave wrong counts](probe-counts-wide-reals-twice.md).
