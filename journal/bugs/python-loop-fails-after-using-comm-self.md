# A Python model that used `COMM_SELF` could not recover

Found by a model that wrote none of the code, testing the resilient loop. Case: `python_loop_fails_after_using_comm_self`.

**How it showed.** The next pass used a freed handle.

**Cause.** mpi4py keeps a duplicate in an attribute, and the recovery freed it.

**Fix.** Communicators of one outlive their pass. Dropping the attributes instead would skip libraries' clean-up.

**Test.** `a_communicator_of_one_outlives_its_pass` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** One that each pass makes anew leaks at each fault.
