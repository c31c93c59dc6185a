# Where /proc hid other users, a crash behind `tee` had status 0

Cases: `hidden_processes_give_a_crashed_job_status_0`.

**Found by** a model that wrote none of the code.

**How it showed.** All ranks died of SIGSEGV, and `srun` gave 0.

**Cause.** The task was found by its parent's name, and that is root's process.

**Fix.** A parent of `SLURM_TASK_PID` whose name cannot be read is Slurm's daemon.

**Test.** `the_hidden_parent_of_slurms_task_is_its_daemon` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** None.
