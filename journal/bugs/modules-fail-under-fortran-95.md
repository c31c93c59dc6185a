# `use mpi` did not compile with `-std=f95`

Cases: `use_mpi_does_not_compile_as_fortran_95`.

**Found by** a model that wrote none of the code, testing Fortran.

**How it showed.** Every file failed, and under `-std=f2003` each drew a warning.

**Cause.** gfortran holds the specifics of `MPIX_Checkpoint_protect` against the file's standard as it loads the module.

**Fix.** Under those two the plug-in picks modules without them. No such file could call one before either.

**Test.** `the_modules_draw_no_warning_under_any_standard`.

**Cost.** 7 MB more in the installed tree, and 15 more builds of the modules, of about a second each.
