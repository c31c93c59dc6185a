# A program for Open MPI ran as jobs of one

Cases: `open_mpi_program_runs_as_jobs_of_one`.

**Found by** a model that wrote none of the code, testing the launcher.

**How it showed.** Each of four ranks was rank 0 of one. The sum was 100 for 400, with a warning and status 0.

**Cause.** The launcher saw that the executable needs Open MPI's library, and only warned.

**Fix.** It refuses the job, unless that has one rank.

**Test.** `a_program_that_needs_open_mpis_library_is_refused_unless_it_has_one_rank`.

**Cost.** A serial tool that is linked with Open MPI needs a wrapper such as `env` to run on several ranks.

**Still open** [behind a wrapper or an interpreter](../../tests/known/wrapper_hides_a_program_for_open_mpi). Open MPI speaks no PMI-1, so such a rank never calls the launcher. Two ways were weighed, and neither was built.
Looking at the ranks' mappings is a race, and would refuse a farm of serial tasks that merely load the library. A variable that makes Open MPI's own start fail would also break any `mpirun` that a rank starts.

Later cases: `open_mpi_behind_a_library_runs_as_jobs_of_one`.
