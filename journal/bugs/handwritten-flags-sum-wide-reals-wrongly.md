# With `-I` by hand, widened reals in a derived type were summed wrongly

Found by a model that wrote none of the code, testing Fortran. Case: `handwritten_flags_sum_wide_reals_wrongly`.

**How it showed.** 1.1 + 1.1 gave 281.6.

**Cause.** The plain modules' `MPI_REAL` has 4 bytes, and nothing showed the flag.

**Fix.** Those modules leave a mark. In a program that has it, `MPI_REAL` must fill a buffer of a derived type, unless that type is too small to have wide reals.

**Test.** `with_only_the_include_folder_a_module_refuses_a_widened_mpi_real` in [fortran.rs](../../tests/suite/interface/fortran.rs).

**Cost.** Such a program must say `MPI_REAL4` for a part of an array of a derived type.
