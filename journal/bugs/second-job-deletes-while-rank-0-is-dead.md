# A second job deleted a running job's checkpoint while its rank 0 was dead

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A job that resumed in the same directory took the first for ended, and removed its checkpoint.

**Cause.** Only rank 0 held the lock that shows that a run is in use.

**Fix.** The last rank holds it too. A job that has lost both at once, or whose file system has no locks, still looks ended. The second job then removes the checkpoint only once it has a later one of its own.

**Test.** `a_running_jobs_folder_is_held_by_another_rank_besides_rank_0`, in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** One more open file.
