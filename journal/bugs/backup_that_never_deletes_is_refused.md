# A directory that is restored from a backup which never deletes is refused

**Found by** a model that wrote none of the code, testing checkpoints. Release 8e622f71 resumes the newest.

**How it shows.** Three jobs resume one another, and the backup misses the second. After a restore, the next job is refused for having checkpoints of 2 runs.

**Cause.** A run's record lists only the ancestors that were still there as it began.

**Still open.** Listing all was tried, and [deleted a backup that had been put back on purpose](resume_deletes_a_restored_backup.md). Nothing tells the two apart.

**Test.** [The case](../../tests/known/backup_that_never_deletes_is_refused) is expected to fail.
