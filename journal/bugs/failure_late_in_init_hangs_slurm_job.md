# A rank that failed late in `MPI_Init` left a Slurm job hanging

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Rank 0 refused a join directory that had been used before. The others waited in Slurm's barrier, and held their nodes.

**Cause.** The launcher took a rank that had joined the job for one that had finished start-up. Three barriers follow that.

**Fix.** A rank says when it has passed the last, and the launcher counts that.

**Test.** `a_rank_that_fails_late_in_start_up_ends_the_job` in [slurm.rs](../../tests/suite/launch/slurm.rs) fails without the fix.

**Cost.** One more record from each task.
