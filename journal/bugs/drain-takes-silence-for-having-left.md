# `shoal drain` said that a suspended job had left

Cases: `drain_says_that_a_suspended_job_has_left`.

**Found by** a model that wrote none of the code.

**How it showed.** It gave 0 with the ranks still there.

**Cause.** No answer counted as no ranks.

**Fix.** It takes another node's word, or the job's end.

**Test.** `a_drain_takes_no_suspended_job_for_one_that_has_left` in [moves.rs](../../tests/suite/recovery/moves.rs).

**Cost.** None.
