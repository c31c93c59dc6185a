# A write that an outage had refused ended in status 0

Found by a model that wrote none of the code, testing files.

**How it showed.** A node was cut off for 10 s, so one write got no lease. The program had once given a private communicator `MPI_ERRORS_RETURN`. Nothing was printed, and the record was missing.

**Cause.** Any returning handler on any object made the library drop such errors for good.

**Fix.** They are kept until the program asks for their class, shrinks or rebuilds. The new test also met a second bug: the launcher excused the rank's status because `--fault` had named its node.

**Test.** `a_write_that_an_outage_refused_fails_the_job_unless_it_was_handled` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** A program that ignores such an error and never recovers now has status 1.
