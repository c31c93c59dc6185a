# Three valid buffers ended the job

Found by a model that wrote none of the code, testing Fortran. Case: `valid_fortran_buffers_end_the_job`.

**How it showed.** `MPI_Isend(cells%depth)`, a dummy pointer to it, and a scalar `c_ptr` were refused.

**Cause.** In gfortran's own descriptor they look like buffers that it passes wrongly.

**Fix.** A file gets C descriptors from [the plug-in](../fortran-buffers.md#the-plug-in) if one buffer needs them and all suit them.

**Test.** The cell `component_of_section/mpi_f08/irecv` of [the matrix](../../tests/fortran/matrix), in `so_are_the_cells_that_each_check_was_made_for`. So are `address` and `dummy_parts`.
