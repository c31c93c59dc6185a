# Tests that changed with the rules for passes

The model that made the changes wrote this list. New habits were added to forgetful.c and limping.c, and the old ones do what they did.

| Test | Change | Reason |
|---|---|---|
| `a_node_that_keeps_pausing_is_replaced`, `the_last_nodes_worth_of_spares_is_kept_and_the_limping_node_named_once`, bench/faults.py | They set `SHOAL_REPLACE_SLOW_NODES=on` | [The default changed](restarts-on-request.md). A new test has the default |
| The known issue `forgetful_model_is_refused_after_a_move` | Removed | Mended. `by_default_a_limping_node_is_only_named` runs the same model |
| `neither_a_monitor_nor_a_diagnostic_is_taken_for_forgotten_state` | The diagnostic must now be refused, in `no_difference_is_excused_for_its_size_or_its_place`. A second monitor is added | [Its excuse is gone](two-excuses.md) |
| `timers_padding_and_counts_of_restarts_only_cause_a_warning` | Steady padding must now be refused. A count of restarts must pass with no warning | The same |
| `neither_a_timer_nor_another_input_has_a_job_refused_that_resumes` | A timer must pass with the right result. Another input must be refused, and then resume with the check off | A difference now stops a job that resumes |
| `a_job_that_resumes_rehearses_as_many_steps_as_the_difference_took` | Only its name | Such a job is no longer rehearsed |
| `a_pipe_that_has_been_idle_since_the_checkpoint_may_be_polled` | It sets `SHOAL_PROOF=off` | Its second command changes a scalar during the repeated steps, which passed only by the excuse for scalars. **A polled command in those steps now fails the job,** as it did for any larger array. The feeding of the pipe is tested as before. The old command is the known issue `polled_command_fails_the_check`, and `a_command_from_well_before_the_checkpoint_passes_the_check` has the check on |
| `a_series_outlives_what_a_script_does_before_its_imports` | That script must now be refused before its first step. With the import first, its series must be whole as before | [A late keeper refuses](late-keepers.md) what it would repeat |
| `a_job_does_not_resume_with_a_series_that_was_cut_before_its_keeper_began` | Only the job that resumes cuts the series before its import | The first job would be refused for that |
| The two unit tests of `Digest::difference` | Removed | So is that function |
| The unit test of `pair_off` | It expects the pairs that can be made, where it expected none | Its caller now counts them |

The faults of `counts_restarts`, `steady_padding` and `diagnoses` had also been moved to step 19, which this list omitted. Their old steps, and the rehearsal, are run again. The first must be right there, and the others refused or right.
