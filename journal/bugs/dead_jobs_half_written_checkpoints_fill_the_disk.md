# Half-written checkpoints of dead jobs filled the disk

Found by a model that wrote none of the code, testing checkpoints.

**How it showed.** Three jobs died as they wrote their first checkpoint. The fourth had no room for its own.

**Cause.** A job reached another's folder only if it had resumed from there.

**Fix.** A new job removes each checkpoint that lacks both a file and the mark, if it can take the lock of its run. It first removes any mark of a count, so that a job which still runs cannot confirm it meanwhile.

**Test.** `a_new_job_removes_what_dead_jobs_have_half_written` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** A job that is replacing its rank 0 just then can lose its pending write.
