# Global Arrays did not compile with CMake

Found by a model that wrote none of the code, testing Fortran. Case: `three_cmake_flags_break_global_arrays`.

**How it showed.** Shoal's three options ran together.

**Cause.** That project edits MPI's options as if they were one word.

**Fix.** The only option is that of [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** `cmake_builds_a_widened_model_that_cxx_links_with_plain_compilers_or_the_wrappers` in [install.rs](../../tests/suite/interface/install.rs).
