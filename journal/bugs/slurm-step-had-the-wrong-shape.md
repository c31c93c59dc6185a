# Under Slurm, mpiexec started too few ranks, or too many on a node

Cases: `mpiexec_in_slurm_starts_too_few_ranks_with_cpus_per_task`, `ppn_in_slurm_is_exceeded_when_oversubscribed`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** With `--cpus-per-task` a job had one rank a node. `-ppn 6 --oversubscribe` put eight on one.

**Cause.** The launcher guessed what `srun` would choose. A plane larger than a node's processors is not kept to.

**Fix.** `srun` chooses, and the tasks tell the launcher. An oversubscribed job gets no plane, so `-ppn` is only a maximum there.

**Test.** `mpiexec_starts_as_many_ranks_as_srun_would` and `nor_does_it_exceed_that_on_oversubscribed_nodes` in [slurm.rs](../../tests/suite/launch/slurm.rs).
