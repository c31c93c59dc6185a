# `Revoke` still misses mpi4py's lower-case reductions on an intercommunicator

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/python_allreduce_on_an_intercomm_misses_revoke) is expected to fail. No fix has been tried.

**Kind:** a hang. c6947ae2 mends only intracommunicators. Earlier code was not run, but lacks even that.

**Promise:** P38, P41 and P146. docs/python.md now says "`Revoke` reaches that too", and has dropped the advice on `fast_reduce`.

**What happens:** Rank 1 revokes an intercommunicator while the others are in `comm.allreduce(1)`. Ranks 0 and 3 stay in that call, and ranks 1 and 2 wait for them in `Shrink` (4 runs of 4).

**Control:** An intracommunicator. `mpi4py.rc.fast_reduce = False` also holds.

**Cause** (inferred, not traced): for an intercommunicator mpi4py also keeps a communicator of the local group. `comm_dup`'s test for an attribute's address does not catch that one.

**Suggested fix:** Link that communicator to the parent too. Until then, restore the advice and the known issue for intercommunicators.
