# Tests that changed with the mends of saving, resuming and the gate

| Test | Change | Reason |
|---|---|---|
| `the_last_commit_of_a_finished_job_stays_until_the_next_job_has_saved_one` | Lost its step in which `on` starts from 0 | That [was the bug](bugs/resumed-job-starts-afresh-over-earlier-work.md). `a_finished_job_is_resumed_only_by_name` demands the refusal |
| `the_next_program_of_a_script_never_finds_the_checkpoint_of_one_that_has_finished` | Runs without `SHOAL_RESUME` as before, and with it must be refused | The same |
| `a_failed_write_is_the_waits_error_even_after_a_recovery_and_ends_no_job`, now `..._and_fails_the_job_only_at_its_end` | All ranks must still pass, but the status must not be 0 | [Its last checkpoint is lost](bugs/unsaved-last-checkpoint-has-status-0.md) |
| `a_recovery_by_hand_has_the_gate_if_it_asks`, now `..._too` | No longer sets `SHOAL_GATE` | It is the default |
| All of left_out.rs in which a victim is left out | Set `SHOAL_GATE=off`, which was their default | Under the gate a victim is ended at its first write or signal, and so before most acts. Each also runs one job with the default |
| `process_numbered` in moves.rs | Passes over `shoal-warden` | That has its keeper's variables |
| `a_job_that_saves_nothing_still_removes_what_its_origin_has_outdated`, which is new | Its second run is unfinished, where it was first finished | So staged it passed without the fix: the old code went back to the stale run, and saved. `a_run_that_was_held_never_wins_over_its_finished_successor` has that case |

`a_failed_write_to_disk_raises_nothing_in_python` likewise demands the same output and no exception, and now a failed job, since its last checkpoint is lost.

`a_respawned_process_waits_for_a_job_that_is_silent` had the lost rank's own command wake the others, and that now dies with its keeper. The test wakes them itself, after the same 13 s.

`a_spare_on_another_machine_may_read_its_empty_input_if_rank_0_had_none` names the harness's `LAUNCHED_S` in `SHOAL_HOST_VARIABLES`, as the changelog tells users to. It differs between launchers, so the spare was refused.

These last three changes came after [the independent check](check-of-changed-tests.md).

## A check of those three

By a model that wrote none of them, from the tests of ddb33aa3 and today's side by side.

| Test | As strict? |
|---|---|
| `a_failed_write_to_disk_raises_nothing_in_python` | Yes. The old status 0 showed that the script had come to its end. The new one demands "so the job has failed", which the keeper prints only after rank 0's model has finalized and exited with 0, and the job has one rank. It also forbids a traceback |
| `a_respawned_process_waits_for_a_job_that_is_silent` | Yes. The same groups are stopped, for the same 13 s from just before the kill, and the assertion is the same. If the pause were never staged, the old test would pass too |
| `a_spare_on_another_machine_may_read_its_empty_input_if_rank_0_had_none` | On its subject, standard input, yes: the assertion is the same. But the old one also showed by the way that a spare by hand may differ in an unlisted variable. That is now refused on purpose, and the changelog has the step. So this change records a real break, and not a fault of the test |
