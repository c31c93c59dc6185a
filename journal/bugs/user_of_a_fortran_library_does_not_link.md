# A program that used only a library's module did not link

Found by a model that wrote none of the code, testing Fortran. 8e622f71 has it too.

**How it showed.** A library kept `mpi_f08` private. Its user, linked without MPI, got an undefined reference to `mpi_fortran_unweighted_`.

**Cause.** gfortran hands common blocks on through modules. Shoal defined them as data, which GNU ld prefers to a common block, and refuses from a library that the link does not name.

**Fix.** They are in `.bss`.

**Test.** `a_program_links_without_mpi_if_only_its_library_uses_that`.

**Cost.** With GNU ld too, a library that hides its symbols now has blocks of its own, and so stays loaded after `dlclose`.
