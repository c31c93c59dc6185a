# The resilient loop hung on a rank in a `_from_group` call

Found by a model that wrote none of the code, testing calls that make communicators.

**How it showed.** After a crash, one rank left the pass and waited in the loop's vote. Another waited for it in `MPI_Comm_create_from_group`.

**Cause.** The call has no parent that could be revoked, and the dead rank was not among its members.

**Fix.** A waiting member says in its queries which revoked communicator's agreement waits for it. A neighbour that has entered that agreement answers that it has skipped the call, which then fails. That serves recovery by hand too.

Failing on the revocation alone would be wrong: a program may revoke, and then recover by this very call.

**Test.** `a_call_fails_if_a_member_has_skipped_it_and_waits_to_recover`, in `crates/sim/tests/sim/create/after_recovery.rs`.
