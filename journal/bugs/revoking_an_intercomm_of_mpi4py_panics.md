# Revoking an intercommunicator of mpi4py panicked healthy ranks

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** After a lower-case reduction, rank 3 revoked, and panicked with "there is no entry 3 among 2".

**Cause.** mpi4py's communicator of the local group follows the intercommunicator's revocation. It was given the error with the intercommunicator's ranks.

**Fix.** The ranks are translated. If one is no member, the follower is revoked in this rank's name.

**Test.** `so_does_revoking_an_intercommunicator`, with a revoker and a death in each group.
