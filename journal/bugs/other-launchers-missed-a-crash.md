# Other launchers missed a crash

Cases: `crashed_job_has_status_0_under_mpirun`, `wrapper_hides_a_failed_finalize`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** All ranks crashed under `mpirun --runtime-options recoverable`, or one did behind `| tee` under `srun` or Hydra. The status was 0.

**Cause.** Those launchers learnt of a failure only from their own child's status. A pipeline hides that, and `mpirun` overlooks deaths by a signal.

**Fix.** There Shoal fails the job itself, by SIGTERM to `mpirun` or by killing the wrapper. `PMIx_Abort` was tried first, and left the status 0. A wrapped rank does so as it exits, if its `MPI_Finalize` failed.
A node's witness does so if all processes of the job have ended and one was lost at work. From `MPI_Finalize` on, each such rank has a witness of its own.
A witness keeps the rank's output open, since neither a pipeline nor `mpirun` ends before that closes.

A shield that turns a signal into an exit code, as under Hydra, was rejected. It cannot serve Python or a pipeline, and it would fail jobs that recover.

**Test.** `a_pipeline_hides_no_crash_from_another_launcher` in [exit_status.rs](../../tests/suite/launch/exit_status.rs), and [status_rule.rs](../../tests/suite/launch/status_rule.rs).

**Cost.** One more short-lived process for each such rank. A wrapper does not get to act on a failed `MPI_Finalize`, and Slurm then gives 137.
If all ranks are killed before any has got through the first part of `MPI_Init`, no code of Shoal's is left to tell anybody.
