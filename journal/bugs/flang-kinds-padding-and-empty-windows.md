# With flang, a short kind summed wrongly, and two right programs were refused

Cases: `flang_f90_real_datatype_is_too_wide`, `flang_refuses_default_reals_in_a_derived_type`, `flang_refuses_an_empty_window`.

**Found by** a model that wrote none of the code, testing flang.

**How it showed.** `MPI_Type_create_f90_real(3, ...)` had 4 bytes for reals of 2. `MPI_REAL` in a padded type ended the job, as did freeing the dummy array of a window of no bytes.

**Cause.** The library knew only gfortran's kinds. Every other compiler's modules were marked as built with unknown flags. A window's base counted as used, whatever its size.

**Fix.** The modules' code shows which precisions and ranges select C's `float`, and the call refuses one that selects less. The mark moved from the modules to the link line that `mpifort` shows to a build system, so both ways share their module files. A base is used only if the size is positive.

**Test.** `another_fortran_compiler_gets_modules_of_its_own_from_mpifort_and_from_cmake`, in which gfortran stands in, and the program plays flang's sample. The three cases ran with flang 19.

**Cost.** A file that is compiled by hand with a widening flag, but linked by `mpifort`, is no longer refused for `MPI_REAL` in a derived type. CMake's builds still are, unless `FC=mpifort`.
