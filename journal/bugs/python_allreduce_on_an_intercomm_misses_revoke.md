# `Revoke` missed mpi4py's lower-case reductions on an intercommunicator

Found by a model that wrote none of the code, testing Python.

**How it showed.** One rank revoked an intercommunicator while the others were in `comm.allreduce(1)`. Two stayed in that call, and the rest waited for them in `Shrink`.

**Cause.** Beside its duplicate, mpi4py keeps a communicator of the local group, which it makes from a merge.

**Fix.** [Both follow the owner's revocation](../../crates/mpi/src/comm/mpi4py.rs). They are known as the thread's next two creations after mpi4py's duplicate.

**Test.** `so_does_revoking_an_intercommunicator` hung before. It also holds that the program's own merge is not revoked.
