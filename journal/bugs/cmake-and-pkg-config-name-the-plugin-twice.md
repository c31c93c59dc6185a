# The flags of CMake and of pkg-config together printed an error

Found by a model that wrote none of the code, testing Fortran. Case: `cmake_and_pkg_config_name_the_plugin_twice`.

**How it showed.** gfortran objected to one plug-in by two paths.

**Cause.** pkg-config spells the path from its own folder.

**Fix.** It names a link of another name. Whichever starts first drops both.

**Test.** `the_fortran_flags_of_cmake_and_of_pkg_config_go_together` in [install.rs](../../tests/suite/interface/install.rs).
