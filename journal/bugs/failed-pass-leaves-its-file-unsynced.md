# The file of a failed pass was never synced

Found by a model that wrote none of the code, testing the resilient loop. Case: `failed_pass_leaves_its_file_unsynced`.

**How it showed.** The job succeeded, and a loss of power then took the file.

**Cause.** Its handle was dropped, as if the next pass would write it all again.

**Fix.** Commits and recoveries sync it.

**Test.** `a_sample_of_losses_of_power_loses_nothing` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** Commits sync; [the figures](../commits-and-files.md).
