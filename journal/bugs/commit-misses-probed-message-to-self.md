# A commit overlooked a rank's probed message to itself

Found by a model that wrote none of the code, testing the resilient loop. Case: `commit_misses_probed_message_to_self`.

**How it showed.** A recovery lost it.

**Cause.** It was in no queue and no count.

**Fix.** A commit refuses any live `MPI_Message`.

**Test.** `a_commit_refuses_a_message_to_oneself_that_a_probe_has_matched` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** None known.
