# With gfortran 16, a name for `(cells%salt)` sent wrong data

Found by [the matrix](../../tests/fortran/matrix), in its form `associated_bracketed_parts`.

**How it showed.** A blocking send gave wrong data with status 0, or crashed.

**Cause.** That version passes the name wrongly. It was not traced further.

**Fix.** After gfortran 12, it does not compile.

**Test.** A unit test in [verdict.rs](../../crates/mpi/fortran/plugin/src/verdict.rs).
