# A stripped library's array ended the job when it started with 1.0

Found by a model that wrote none of the code, testing Fortran. Case: `stripped_librarys_zeroes_end_the_job`.

**How it showed.** An allreduce of it was refused, though the library knew nothing of MPI.

**Cause.** Four zero bytes were suspected of being the `MPI_IN_PLACE` of an `mpif.h` from before the first release.

**Fix.** Only a library that calls MPI is suspected, as in that release. The header of every release has a pointer, which never passes for data. A draft dropped the whole check, and with it an assertion; both are kept.

**Test.** `no_constant_of_mpif_h_passes_for_data_even_from_a_stripped_library_that_calls_no_mpi` in [fortran.rs](../../tests/suite/interface/fortran.rs). It demanded the refusal of the library's own zero, and now demands the sum.
