# A blocking Fortran call ran over the copy of a section that was too short

Found as a lead by a model that wrote none of the code, testing Fortran.

**How it showed.** `MPI_Allreduce` of 6 integers from a strided section of 5 succeeded, with whatever lay behind the copy. A receive buffer would have damaged the heap.

**Cause.** C was given the copy's address, and nothing knew its length. Only a send, receive or broadcast of a predefined type was checked.

**Fix.** Each call works out [how far it reaches](../../crates/mpi/fortran/src/reach.rs). Unless that is within the section, C gets a section address as in a nonblocking call, and returns `MPI_ERR_COUNT`.
The count of a receive and the size of packed data are only limits, and are cut to the section.

**Test.** `a_blocking_call_that_reaches_beyond_a_section_with_gaps_fails` failed before.

**Cost.** Two queries of the datatype for each section that is copied; not measured.
