# A link that named `-lmpi_fortran` twice ended the job

Found by a model that wrote none of the code, testing Fortran. It was a regression.

**How it showed.** Its first call without an interface was refused for a static libgfortran that it did not have.

**Cause.** `blocks.c` was linked twice, and the second copy took the first one's packing function for libgfortran's.

**Fix.** It compares with a weak alias, which all copies share.

**Test.** `a_link_may_name_the_library_twice`.
