# The keeper guessed whether its job would resume, and where its files were

Found by a model that wrote none of the code. Cases: `resumed_set_up_erases_the_series`, `resume_from_another_folder_empties_the_series`, `job_killed_in_its_first_checkpoint_is_refused`, `set_up_that_clears_its_folder_removes_the_checkpoint`, `checkpoint_of_last_release_is_refused_for_a_set_up_file`.

**How it showed.** A job that resumed emptied its series or removed its checkpoint. Right jobs were refused.

**Cause.** The keeper looked at the directory by one rule, and the model chose later by another. Names were relative to the last job's folder.

**Fix.** The keepers choose the checkpoint once, before any model starts. A list has its folder, so a file is sought under both paths.

**Test.** `a_job_finds_its_series_wherever_it_starts_and_wherever_the_run_has_gone` and `the_output_of_each_release_stays_whole_in_a_job_that_resumes`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A job that resumes reads its image twice.
