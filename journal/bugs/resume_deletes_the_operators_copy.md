# A resumed job deleted the operator's copy of its checkpoint

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** A copy that lay beside the checkpoint, as `2-2-PASS.bak`, was gone once the resumed job had saved. 8e622f71 kept it.

**Cause.** The old run's folder was removed with all that it held.

**Fix.** A folder that has any name which Shoal does not make loses only its checkpoints.

**Test.** `a_copy_beside_a_checkpoint_is_never_removed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) fails without the fix.

**Cost.** None. Such a folder's checkpoints are [handed to the launcher](job-fails-after-removing-its-checkpoint.md) one by one. At first they were removed at once, and an independent trial showed that a job which then failed lost them (`a_users_file_makes_no_failed_job_lose_its_checkpoint`).
