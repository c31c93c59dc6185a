# Lists of outputs dropped names in silence

Found by a model that wrote none of the code. Cases: `many_output_files_leave_the_series_unguarded`, `resume_deletes_outputs_beyond_the_log_of_names`, `plots_in_renamed_folders_are_deleted`, `write_in_the_set_ups_second_is_undone`.

**How it showed.** Once a run had written about 1,000 files, a recovery erased its series. A set-up deleted plots that were committed.

**Cause.** One list had to fit a variable and another 1 MiB. Files below a renamed folder were not listed, nor one that was written in the second in which the set-up had made it.

**Fix.** The log grows by mappings, and no list is in a variable. A renamed folder is walked. The first protect waits for the next tick of the files' clock.

**Test.** `no_list_of_files_has_a_bound`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** Up to 1 s in each pass where times count seconds, and otherwise 10 ms.
