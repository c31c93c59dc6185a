# A commit at the top of the loop hid that a rank's record was lost

Found by restoring the old faults of `a_set_up_that_fills_halos_is_no_step`, which had been [changed](../changed-tests-of-batches-and-moves.md).

**How it showed.** A job whose first fault was a lost node was not rehearsed, if its model commits before its first step. State that only the lost ranks had forgotten to protect then went unseen, and the job ended with wrong values and status 0.

**Cause.** A spare's empty record was told by its label of 0. A commit with the state of the restored checkpoint gives the record that commit's label.

**Fix.** It is told by its origin, which such a commit leaves alone.

**Test.** `what_only_the_lost_node_forgot_is_found_by_one_rehearsal_in_a_job` now also has a model that commits first. Without the fix that job is not refused.
