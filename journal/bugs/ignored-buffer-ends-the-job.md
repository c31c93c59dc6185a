# A buffer that the call ignores ended the job

Found by a model that wrote none of the code, testing Fortran. Case: `ignored_buffer_ends_the_job`.

**How it showed.** A placeholder of another kind was refused in `MPI_Exscan` on rank 0, and in a reduce-scatter with a count of 0.

**Cause.** The rule for unused buffers lacked those two.

**Fix.** It has them.

**Test.** `in_every_binding_a_loosely_described_buffer_works_if_its_data_are_not_in_doubt` in [fortran.rs](../../tests/suite/interface/fortran.rs).
