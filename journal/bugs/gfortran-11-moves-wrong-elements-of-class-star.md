# gfortran 11 moved the wrong elements of `class(*)`

Found by a model that wrote none of the code, testing Fortran. Case: `gfortran_11_moves_wrong_elements_of_class_star`.

**How it showed.** A row arrived wrong, with status 0. The matrix also showed a constant string cut to one letter, and a crash for a scalar `c_ptr`.

**Cause.** That version makes wrong descriptors for them.

**Fix.** Before version 12, those are passed as addresses where that is right, and otherwise do not compile.

**Test.** A unit test in [verdict.rs](../../crates/mpi/fortran/plugin/src/verdict.rs), and the matrix with `FC` set to gfortran 11.
