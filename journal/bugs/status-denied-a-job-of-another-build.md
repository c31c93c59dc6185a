# After an upgrade, `shoal status` denied that a running job existed

Case: `status_denies_a_job_of_last_release`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** It said "that process is in no job that has finished starting".

**Cause.** A modex that could not be read was taken for an unfinished one.

**Fix.** Only an empty one is. Of any other, the tool says that the job runs another build.

**Test.** `a_job_whose_files_cannot_be_read_is_said_to_be_another_builds`, in `tests/suite/diagnosis/debugging.rs`. It fails without the fix.
