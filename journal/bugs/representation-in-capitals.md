# "NATIVE" was refused

Found by a model that wrote none of the code, testing files.

**How it showed.** A program that MPICH and Open MPI run ended with an empty file.

**Cause.** The name was compared exactly.

**Fix.** Its case is ignored.

**Test.** `a_file_keeps_its_given_name_and_a_representation_may_be_in_capitals` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** None.
