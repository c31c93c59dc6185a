# A forecast that was resumed twice could not resume again

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** Job B resumed A, and C resumed B. A's checkpoint was still there, from a backup or since a frozen process had held its lock. The next job was refused for "checkpoints of 2 runs", and neither was named.

**Cause.** Only B's record said that A was outdated, and B had been removed.

**Fix.** A record lists each checkpoint that its chain has started from, if that run is still there. Those, and earlier ones of the same runs, are outdated, and are removed once idle. A run that [a backup brings back](resume_deletes_a_restored_backup.md) is still refused, and the refusal names the folders.

**Test.** `the_newest_checkpoint_of_a_chain_is_resumed_though_a_lock_has_kept_its_first` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) fails without the fix.

**Cost.** The record grows by about 25 bytes with each resumption. Records without the list still open.
