# With `FC=mpifort`, CMake could not link C++ with Fortran

Found by a model that wrote none of the code, testing Fortran. Case: `cmake_with_mpifort_cannot_link_mixed_code`.

**How it showed.** The link lacked both Fortran libraries.

**Cause.** The script wrapped the link too, so CMake did not know that line of `mpifort -v`.

**Fix.** Nothing is wrapped, since [the plug-in](../fortran-buffers.md#the-plug-in) runs inside the compiler proper.

**Test.** `cmake_builds_a_widened_model_that_cxx_links_with_plain_compilers_or_the_wrappers` in [install.rs](../../tests/suite/interface/install.rs).
