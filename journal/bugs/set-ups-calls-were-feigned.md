# A repeated set-up's calls were feigned, or went to private drafts

Found by a model that wrote none of the code. Cases: `set_ups_ln_and_rm_are_skipped`, `other_ranks_read_the_last_jobs_file`, `resumed_job_feigns_links_and_folder_moves`, `resumed_job_overwrites_hard_linked_archives`, `put_off_removal_unlinks_other_ranks_output`, `dropped_draft_ruins_an_open_netcdf_file`, `recovery_needs_room_for_the_whole_output`, `other_user_reads_the_drafts_of_private_files`, `sqlite_cannot_write_in_a_repeated_set_up`.

**How it showed.** A job that resumed ran on the last job's forcing, overwrote its archive, or lost whole files. Drafts filled `TMPDIR`, and other users could read them.

**Cause.** Only its own process saw a draft, and what could not be drafted was skipped and called a success.

**Fix.** [The files are set aside](../set-ups-and-their-files.md), and every call is real. A set-up that renames a folder, or keeps a new database open, is refused in its first pass.

**Test.** `a_job_that_resumes_stages_its_own_input`, `a_private_series_keeps_its_inode_and_its_mode` and `a_set_up_that_could_not_be_repeated_is_refused_in_its_first_pass`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** Those refusals, and a repeated `mkdir` fails.
