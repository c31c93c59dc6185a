# A left-out rank's timer, child and hook wrote on

Cases: `left_out_ranks_timer_writes_on`, `lost_ranks_child_overwrites_the_result`, `paused_hook_writes_after_the_restart`.

**Found by** a model that wrote none of the code.

**How it showed.** Each put an older step over the last, with status 0.

**Cause.** glibc's timer thread swallowed the gate's signal. Only a living keeper killed its model's children. A hook's warden was only as quick as it woke.

**Fix.** A thread's own timer sends signal 33. Each keeper has a warden. The kernel kills a hook when its lease ends. See [the gate by hand](../gate-by-hand.md).

**Test.** `the_timers_and_commands_of_a_rank_that_is_cut_off_are_held_too` in [gate.rs](../../tests/suite/recovery/gate.rs), `what_a_model_has_started_dies_with_its_keeper`, and `a_hook_dies_with_its_lease_though_its_warden_is_paused_and_is_begun_again` in [restarts.rs](../../tests/suite/recovery/restarts.rs).

**Cost.** One idle process for each keeper. A suspension begins a running hook again.

Later cases: `child_with_its_own_environment_outlives_a_lost_keeper`.
