# `MPI_Intercomm_create` named the culprit by its rank in the job

**How it showed.** In seed 15003 of the audit, three members blamed rank 5 for a death. It was rank 1 of the other group, which is what their leader said.

**Cause.** A failure that left its group was passed on with processes in place of ranks. So a member that heard of it from the others' engines, while one computed, could only use the job's ranks.
So did a leader that had a forecast, if the culprit was not in the bridge.

**Fix.** Such a failure now travels as a `Finding`, which keeps the ranks beside the processes (`error.rs`).

**Test.** `all_of_a_group_name_the_culprit_by_its_rank_in_the_other` in `crates/sim/tests/sim/create/invalid_arguments.rs`, which failed before.

**Cost.** Protocol: two more numbers in a forecast, a doom and a leader's bad news.

**Two tests are back.** Commit 55acf2c had replaced two tests of `absences.rs` in which a leader leaves no rejection: it closes the bridge, or only its own group. The first passes as it was.
The second expected the other group's error at the deadline. It now comes after 6.3 s, by a forecast, so the test asks for the 10 s. A third tries every part of the bridge that a leader may know.
