# Ranks that waited for a revocation got a deadlock error

Cases: `wait_for_a_revocation_is_called_a_deadlock`.

**Found by** a model that wrote none of the code, testing recovery by hand.

**How it showed.** Two workers waited for each other until a third rank revoked. After 20 s they got an error.

**Cause.** The proof counted only the ranks that could match a request, though any member can end it.

**Fix.** In a program that would outlive a revocation, the initiator of a probe that has succeeded warns, and then queries all other ranks. Only if each is stuck or finalizing does its wait fail.
That is one that has set any handler which is not fatal, or one in Rust.

Our first fix looked for the name `MPIX_Comm_revoke` among the waiter's symbols, and only counted the ranks that had joined the probe. A second tester found that it left out those that had finalized or waited for the cycle, so that two Python ranks hung for good. It also missed a manager in another executable.

**Test.** `in_a_program_that_may_revoke_a_deadlock_needs_every_rank_to_be_stuck_or_finalizing`.

**Cost.** In such a program a true deadlock gets only the warning while another rank computes, polls or receives from any of over 64.

Later cases: `python_deadlock_hangs_for_ever`, `revocation_is_still_called_a_deadlock`.
