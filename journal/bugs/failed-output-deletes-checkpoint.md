# A job that could not write its result deleted its checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `failed_output_deletes_checkpoint`.

**How it showed.** The result's disk was full. `MPI_Finalize` failed the job, and neither result nor checkpoint was left.

**Cause.** The files were removed at the loop's last vote.

**Fix.** Each rank leaves a file, and removes it once it has finalized with success. The last removes the checkpoint. A vote in `MPI_Finalize` was rejected: it would come before the last errors are known.

**Test.** `the_checkpoint_stays_if_one_rank_fails_to_finalize` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Four operations on the directory for each rank, once. If a rank dies inside `MPI_Finalize`, the checkpoint stays.
