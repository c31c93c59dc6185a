# A new rank 0 with an empty disk let the shared one fill up

Found by a model that wrote none of the code, testing new spares.

**How it showed.** A node that had not mounted the shared disk replaced rank 0. Each later checkpoint failed, and the other ranks' files of each stayed.

**Cause.** Only rank 0 removed a failed checkpoint.

**Fix.** The lowest rank that is no replacement does so too, unless the checkpoint has its mark.

**Test.** `a_rank_0_with_another_disk_leaves_no_failed_checkpoint_on_the_shared_one` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).
