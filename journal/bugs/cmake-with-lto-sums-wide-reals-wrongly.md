# With CMake and `-flto`, widened reals were summed wrongly

Found by a model that wrote none of the code, testing Fortran. Case: `cmake_with_lto_sums_wide_reals_wrongly`.

**How it showed.** 1.1 + 1.1 gave 281.6, with status 0.

**Cause.** The library read the flags from a record in the binary, which `-flto` leaves without them.

**Fix.** CMake is given [the plug-in](../fortran-buffers.md#the-plug-in), which sees the flags as the file is compiled. Binaries that have only the record are still served where a buffer shows the size, and refused elsewhere. A draft had dropped that, and summed them wrongly.

**Test.** `so_it_does_with_the_flags_that_cmake_keeps` and `a_build_that_only_records_its_widening_flag_is_right_or_refused` in [fortran.rs](../../tests/suite/interface/fortran.rs). Also `cmake_builds_a_widened_model_that_cxx_links_with_plain_compilers_or_the_wrappers` in [install.rs](../../tests/suite/interface/install.rs).

**Cost.** Such an old binary is now also refused `MPI_REAL` in `MPI_Get_count`, `MPI_Pack_size` and the constructors of datatypes.
