# In an old object, `MPI_Type_size(MPI_REAL)` gave 8 under `-fdefault-real-16`

Found as a lead by a model that wrote none of the code, testing Fortran. It was a regression: 8e622f71 refused the call.

**Cause.** That release gave `MPI_REAL` one value for reals of 8 bytes and of 16. This version took that value to mean 8.

**Fix.** Today's widened datatypes have other values. An old one has a size in a call without a buffer only once it has come with a buffer whose reals have 8 bytes.
`MPI_Pack_size` needs no such proof, as in that release, and that is restored for its CMake builds too.

**Test.** `the_widened_mpi_real_of_the_last_release_has_a_size_only_once_a_buffer_has_shown_it` failed before.

**Cost.** An old binary with `-fdefault-real-8` must be compiled again if it counts a probed message with `MPI_REAL` before its first such buffer. That release took 4 bytes there.
