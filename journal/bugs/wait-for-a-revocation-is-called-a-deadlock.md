# Ranks that waited for a revocation got a deadlock error

Cases: `wait_for_a_revocation_is_called_a_deadlock`.

**Found by** a model that wrote none of the code, testing recovery by hand.

**How it showed.** Two workers waited for each other until a third rank revoked. After 20 s they got an error.

**Cause.** The proof counted only the ranks that could match a request, though any member can end it.

**Fix.** A probe counts the ranks that join it. In a program that can revoke, it proves a deadlock only if all have, and otherwise warns. A program can if any loaded object names `MPIX_Comm_revoke`, or if it is in Rust.

**Test.** `in_a_program_that_may_revoke_only_a_wait_of_all_ranks_is_a_deadlock`.

**Cost.** In such a program, and so with mpi4py, a true deadlock of some ranks gets only the warning.
