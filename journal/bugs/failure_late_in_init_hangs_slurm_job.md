# Under Slurm, a rank that failed late in `MPI_Init` left its job hanging

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Rank 0 refused a used `SHOAL_JOIN_DIR`. The others waited in Slurm's barrier until `SHOAL_STARTUP_DEADLINE`.

**Cause.** The launcher took a rank that had its number for one that had finished start-up, but three barriers follow that.

**Fix.** Each rank tells the launcher when it has passed the last one.

**Test.** `a_rank_that_fails_late_in_start_up_ends_the_job` in [slurm.rs](../../tests/suite/slurm.rs). It was seen to fail without the fix.

**Cost.** One more line from each rank to its launcher.
