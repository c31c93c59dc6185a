# An excuse outlived its program

Cases: `second_program_loses_its_result_with_status_0`, `old_list_of_excuses_stands`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A spare that was idle in one program worked in the next, and was killed with status 0.

**Cause.** Nothing cleared the excuses, in the launcher or in `SHOAL_EXCUSED`.

**Fix.** Each start-up clears them, and refuses a `SHOAL_EXCUSED` that exists.

**Test.** `having_been_an_idle_spare_in_a_scripts_first_program_is_no_excuse_in_its_second` and `an_earlier_jobs_list_of_excuses_is_refused` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** None.
