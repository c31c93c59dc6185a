# The default move changed the answer of a job with no fault

Found by a model that wrote none of the code. Cases: `move_changes_the_answer_with_no_fault`, `move_writes_records_twice` and `move_ends_a_healthy_job_that_reads_a_pipe`.

**How it showed.** A node paused for 2 s at a time, and Shoal moved from it. A mean that was not protected came out as 1500 for 1801.5, and an appended series had 1,202 records for 1,200, both with status 0. A model that read a pipe failed.

**Cause.** A move is a restart. It trusted the model to keep rules that matter only after a fault, and never asked whether a new pass could get its input.

**Fix.** `SHOAL_REPLACE_SLOW_NODES` is off by default. Any move first asks each keeper about standard input, and each rank about the files that it has read or loaded. See [the decision](../restarts-on-request.md).

**Test.** `by_default_a_limping_node_is_only_named` and `a_drain_is_refused_if_the_model_could_not_start_again` in [moves.rs](../../tests/suite/recovery/moves.rs).

**Cost.** A slow node now slows the job until somebody drains it.
