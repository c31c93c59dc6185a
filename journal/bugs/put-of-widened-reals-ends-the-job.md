# Under `-fdefault-real-8`, every put of `MPI_REAL` ended the job

Found by a model that wrote none of the code, testing Fortran. Case: `put_of_widened_reals_ends_the_job`.

**How it showed.** The call could not tell which size was meant.

**Cause.** The target's datatype has no buffer to take a size from.

**Fix.** `MPI_REAL` has [one size](probe-counts-wide-reals-twice.md).

**Test.** `mpi_real_has_8_bytes_when_mpifort_widens_reals` in [fortran.rs](../../tests/suite/interface/fortran.rs).
