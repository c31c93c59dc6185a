# A drained node that freezes gave a finished job status 137

**How it showed.** The old keeper is stopped while a move is being checked. Every rank finishes with the right result. `shoal run` then kills that keeper, and takes its status for the job's.

**Cause.** A finished rank names as excused only processes that have *failed* and were recovered from. Only a vote makes a silent process a failed one, and this job needed none.

**Fix.** As they finish, the keepers say who the last team is. Any other process that has been without work, or was a member of the last move, is excused, whether or not it has failed.
To excuse all that have ever been without work would have been shorter. But that takes in a keeper which has got its rank back, and would hide its failure under Slurm.

**Test.** `a_drained_node_that_freezes_does_not_fail_the_job` in [moves.rs](../../tests/suite/recovery/moves.rs).
