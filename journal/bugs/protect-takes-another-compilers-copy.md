# With flang, checkpoints saved a freed copy of a section

Found by a model that wrote none of the code. Case: `flang_checkpoints_a_freed_copy_of_a_section`.

**How it showed.** Under `mpif.h`, flang passed a copy of `heat(1:n, 1:n)` and freed it. Six commits saved the work array that took its place.

**Cause.** A freed buffer was refused only if a request, a window or a file held it.

**Fix.** A protected array counts as held too.

**Test.** `another_fortran_compiler_gets_modules_of_its_own_from_mpifort_and_from_cmake` in [install.rs](../../tests/suite/interface/install.rs).

**Cost.** Under such a compiler and `mpif.h`, an array that is deallocated right after its protect, with no MPI call between, is refused too.
