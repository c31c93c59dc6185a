# A job that was queued again ran beside the nodes that had joined it

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** Slurm ended only the first job's tasks, so the joined spares took all ranks and went on. The restarted job resumed too. Their common output had over 600 lines for 350 steps, and every job was COMPLETED.

**Cause.** The batch script removed the old ticket without ending the old run.

**Fix.** A job that joins leaves its id in the join directory. The restarted script cancels those jobs, and waits until Slurm says that they have ended.
To end a run whose ticket is gone was rejected: a user may remove the directory while a joined rank still writes the result.

**Test.** `a_job_that_is_queued_again_does_not_run_beside_the_nodes_that_had_joined_it` in [slurm.rs](../../tests/suite/launch/slurm.rs). Its script was seen to fail without the fix.

**Cost.** The joined nodes' work since the last checkpoint on disk is done again. Nodes that join without the batch script are not covered.
