# Under Slurm, a job that reached its timeout had status 0

Cases: `timeout_in_slurm_gives_status_0`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** A program that ends well at SIGTERM was cut short, with status 0.

**Cause.** The option became `srun --time`, so the launcher never knew.

**Fix.** The launcher keeps the time itself, and gives 110.

**Test.** `a_job_that_ends_well_at_its_timeout_has_not_succeeded` in [slurm.rs](../../tests/suite/launch/slurm.rs).
