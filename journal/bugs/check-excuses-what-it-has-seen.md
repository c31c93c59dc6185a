# The check excused differences that it had seen

Found by a model that wrote none of the code. Cases: `varying_array_turns_the_check_off`, `check_excuses_a_difference_that_it_has_seen` and `resumed_job_only_warns_of_a_difference`.

**How it showed.** 8 KiB of timers hid a forgotten inflow. A step size that was halved twice gave 10 for 20. A resumed job warned of a difference, rehearsed from its own wrong state, and ended on 110 for 610. All had status 0.

**Cause.** Six excuses went by an array's size, its type or its job, and not by any evidence.

**Fix.** Two are left: what has varied between two fresh passes, and cells that only the set-up has written. See [the decision](../two-excuses.md).

**Test.** `no_difference_is_excused_for_its_size_or_its_place` and `a_job_that_resumes_is_held_to_the_steps_that_the_last_had_made` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Cost.** Steady padding, a diagnostic that is written after the commit, and a resume with new inputs are refused, and need a change or `SHOAL_PROOF=off`.
