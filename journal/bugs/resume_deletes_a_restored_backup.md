# A backup that was put beside a later run was deleted

**Found by** a model that wrote none of the code, testing the fixes of launchers and checkpoints.

**How it showed.** The operator put back the first run of a chain, and left the third. The next job went on from the third, and deleted the first.

**Cause.** [The list of ancestors](twice_resumed_checkpoint_is_refused.md) had runs that were removed long ago.

**Fix.** It has only those that are still there as a job begins. So the job is refused, and names both folders.

**Test.** `a_backup_that_is_put_beside_a_later_run_is_named_and_kept` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) fails without the fix.

**Cost.** A directory that is restored from a backup which never deletes is refused in the same way. Nothing tells that from a wish to go back.
