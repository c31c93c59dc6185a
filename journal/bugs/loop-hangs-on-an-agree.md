# The loop hung on a rank in the program's own agreement

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** After one crash the job neither recovered nor failed.

**Cause.** A rank jumped to the loop's vote, and an agreement outlives a revocation.

**Fix.** A rank frees the pass's communicators before the vote, which ends their agreements. Making the agreement an allreduce was tried first.
An independent trial showed that it then matched other collectives, and hung if the ranks' handlers differed.

**Test.** `an_agreement_in_a_pass_waits_for_no_rank_that_has_left_it` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
