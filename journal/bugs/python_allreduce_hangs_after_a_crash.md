# mpi4py's lower-case `allreduce` hung the survivors of a crash

Found by a model that wrote none of the code, testing Python programs.

**How it showed.** Only the crashed rank's parent in mpi4py's tree got an error. It revoked the communicator, but the others went on waiting for its message.

**Cause.** mpi4py sends those messages on a duplicate of its own, which no program can revoke.

**Fix.** mpi4py sets an attribute on the parent, and has `MPI_Comm_dup` store the handle at the address that is its value. Such a duplicate is now revoked with its parent, as those of windows and files are.
Revoking every duplicate would break ULFM programs that keep one for their recovery.

**Test.** `revoking_a_communicator_ends_the_lower_case_reductions_of_mpi4py`, in `tests/suite/interface/examples.rs`. It also fails if mpi4py changes how it keeps the duplicate.

**Cost.** At first this [also reached other libraries' duplicates](revoke_reaches_a_librarys_own_duplicate.md).
