# A set-up's commands erased committed records

Found by a model that wrote none of the code. Cases: `command_that_also_reads_erases_the_history`, `spares_command_blanks_the_history`, `preload_breaks_the_set_ups_tools`.

**How it showed.** `ncgen` or `cp` overwrote the history, with status 0. A tool that was built with another MPI failed in a recovery.

**Cause.** Commands were guarded by preloading the library, only for write-only opens, and only from the rank's own keeper.

**Fix.** [The files are set aside](../set-ups-and-their-files.md) by whichever keeper holds the list. Nothing is preloaded into commands.

**Test.** `a_series_outlives_the_commands_of_a_spare_and_of_a_job_that_resumes` and `the_store_is_out_of_the_reach_of_a_set_up_that_clears_its_whole_folder`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** A recovery makes a link for each output.
