# A resumed job deleted the operator's copy of its checkpoint

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** A copy that lay beside the checkpoint, as `2-2-PASS.bak`, was gone once the resumed job had saved. 8e622f71 kept it.

**Cause.** The old run's folder was removed with all that it held.

**Fix.** A folder that has any name which Shoal does not make loses only its checkpoints.

**Test.** `a_copy_beside_a_checkpoint_is_never_removed` in [checkpoints.rs](../../tests/suite/checkpoints.rs) fails without the fix.

**Cost.** Such a folder cannot be [handed to the launcher](job-fails-after-removing-its-checkpoint.md), so its checkpoints go in `MPI_Finalize` at the latest.
