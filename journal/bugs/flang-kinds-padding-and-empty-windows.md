# With flang, a short kind summed wrongly, and two right programs were refused

Cases: `flang_f90_real_datatype_is_too_wide`, `flang_refuses_default_reals_in_a_derived_type`, `flang_refuses_an_empty_window`.

**Found by** a model that wrote none of the code, testing flang.

**How it showed.** `MPI_Type_create_f90_real(3, ...)` had 4 bytes for reals of 2. `MPI_REAL` in a padded type ended the job, as did freeing the dummy array of a window of no bytes.

**Cause.** The library knew only gfortran's kinds. Every other compiler's modules were marked as built with unknown flags. A window's base counted as used, whatever its size.

**Fix.** The modules' code shows which precisions and ranges select C's `float`, and the call refuses one that selects less. Only the modules that `mpifort` shows to a build system, or uses beside a response file, have the mark. A base is used only if the size is positive.

**Test.** `another_fortran_compiler_gets_modules_of_its_own_from_mpifort_and_from_cmake`, in which gfortran stands in, and the program plays flang's sample. The three cases ran with flang 19.

**A wrong answer that we caused.** We first moved the mark to the link line that is shown, so that both ways could share their module files. A second tester compiled by hand with a widening flag, linked by `mpifort`, and got half of a derived type.

**Cost.** Two sets of modules in the cache. CMake's builds still refuse `MPI_REAL` in a padded type, unless `FC=mpifort`.

Later cases: `flang_linked_by_mpifort_sends_half_a_derived_type`.
