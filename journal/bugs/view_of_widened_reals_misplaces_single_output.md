# Under `-fdefault-real-8`, `real(4)` output through a view of `MPI_REAL` was scrambled

Found by a model that wrote none of the code, testing Fortran. 8e622f71 refused the view, so the wrong answer was never released.

**How it showed.** A model meant 4 bytes by `MPI_REAL` in its view, and wrote `MPI_REAL4`. Every call succeeded, and the tiles were misplaced.

**Cause.** A promoted `MPI_REAL` has 8 bytes, and a buffer must confirm that. A view has no buffer, and nothing held later accesses against it.

**Fix.** The bindings [remember such views](../../crates/mpi/fortran/src/view.rs), and end the job for an access whose datatype is not of reals of 8 bytes.
The target's datatype of a one-sided call had the same fault, and has the same check.

**Test.** `a_view_or_a_target_of_widened_mpi_real_takes_only_reals_of_8_bytes`. Before the fix, its program got wrong data from both the file and the window.

**Cost.** A look-up for each access to a file or window from Fortran; not measured. Bytes or integers cannot go through such a view either.
