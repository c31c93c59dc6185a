# `MPI_Sizeof` gave a piece of the data as the size

Found by a model that wrote none of the code, testing Fortran. Case: `sizeof_without_interface_gives_garbage`.

**How it showed.** With `mpif.h`, a `real(8)` had 0 bytes, and the job had status 0.

**Cause.** A call without an interface reached the entry that expects a descriptor.

**Fix.** That entry has another name, and `mpif.h` an interface for it. `blocks.c` sends the plain name to a refusal.

**Test.** The cell `sizeof/mpif.h/kind` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`.

**Cost.** At first that also refused [object files of the last release](old-objects-sizeof-ends-the-job.md).
