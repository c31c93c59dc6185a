# A node with an old copy of the directory destroyed the disk's checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `newcomer_with_old_disk_destroys_checkpoint`.

**How it showed.** A spare wrote its files to a stale mirror. Every wait succeeded, and no later job could resume.

**Cause.** Rank 0 marked a checkpoint, and removed the one before, on the ranks' word alone.

**Fix.** It counts the files first. A shortfall is a failed write.

**Test.** `a_node_with_an_old_copy_of_the_directory_costs_no_checkpoint` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Rank 0 lists the folder until it is full, in the end once a second. While that node stays, nothing more reaches the disk, and each failure is reported.
