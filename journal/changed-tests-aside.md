# Tests that changed when the drafts went

| Test | Change | Why |
|---|---|---|
| `a_file_that_another_process_has_mapped_stays_shared_with_a_repeated_set_up`, now `..._is_shared_again_after_a_repeated_set_up` | Each process counts itself after its set-up, in the mapping that the set-up has made. The total must still be 6 | It tested an exception from the drafts. A set-up now gets a new file, and its mapping goes back to the shared one at the first protect. The changelog lists that |
| `a_set_up_may_again_make_the_names_that_must_not_be_there` | Its `mkdir` may give `EEXIST`. Its exclusive `fopen` must now succeed on a spare too | The success of `mkdir` was feigned. The rest is stricter, and was the known issue `spare_cannot_make_a_new_file_again` |
| The habit `drains` of early_files.c | Its `unlinkat` may give `ENOENT` | All ranks remove the same file at once, and one wins. Each used to remove a draft of its own |
| Known: `spares_command_empties_the_series` | Mended, and now `a_series_outlives_the_commands_of_a_spare_and_of_a_job_that_resumes` | |
| Known: `hdf5_file_from_before_the_loop_is_refused` | Removed | It is now a documented refusal in the first pass, which `a_file_that_a_library_has_made_before_the_loop_keeps_its_records` asserts |
| `a_crash_before_the_loop_is_outlived_only_if_the_program_enters_it`, now `..._or_has_spares` | The program that never enters the loop gets no spare. It must still end with 137 and start only once | With a spare it cannot be told from a model that is still reading its grid, which must recover |
