# A left-out rank deleted the file that the survivors had renamed into place

Found by a model that wrote none of the code, testing files.

**How it showed.** The rank woke inside its deletion, and the result was gone, with status 0.

**Cause.** Survivors cancelled a deletion only by changing a file of that folder through MPI.

**Fix.** After the move, the rank checks the file's birth and its own lease, and puts the file back if either fails. Cancelling no longer destroys what is in the trash.

**Test.** `a_late_deletion_spares_a_file_that_was_put_in_place_without_mpi` in tests/suite/files_and_windows/files.rs.

**Cost.** The file is briefly under a hidden name, and stays there if the rank is killed just then.
