# A widened `MPI_REAL` overwrote the rest of an array of a derived type

Found by a model that wrote none of the code, testing Fortran. Case: `mpi_real_for_real4_changes_its_meaning`.

**How it showed.** A broadcast of the first of two points of `real(4)` changed the second.

**Cause.** Reals were taken to be wide if they would fill the array. Half of an array of narrow ones does too.

**Fix.** A widened `MPI_REAL` is refused for every derived type, as in the last release.

**Test.** `mpi_real_has_8_bytes_when_mpifort_widens_reals` in [fortran.rs](../../tests/suite/interface/fortran.rs).
