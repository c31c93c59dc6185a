# No process could be respawned once the job's folder was renamed

Case: `respawn_is_refused_after_the_folder_is_renamed`. Found by a model that wrote none of the code, testing the fixes to spares.

**How it showed.** The replacement was refused for "another working directory", and the job failed at `SHOAL_OUTAGE_DEADLINE`.

**Cause.** The fix that added the working directory to the fingerprint knew it only by its path.

**Fix.** A newcomer also fits if its directory has the inode and time of birth that one of the first processes' had.

**Test.** `a_process_is_respawned_in_a_folder_that_has_been_renamed`, in `tests/suite/recovery/spares.rs`. It fails without the fix.

**Cost.** Up to 10 bytes more for each program in a node's record.
