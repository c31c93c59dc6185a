# A crash before `MPI_Init`, or a sole task's, had status 0

Case: `early_crash_has_status_0_under_mpirun`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** All ranks were killed before `MPI_Init` under `mpirun --runtime-options recoverable`. Or the only task of a plain `srun` crashed or aborted behind `| tee`. The status was 0.

**Cause.** Witnesses began in the middle of `MPI_Init`. A sole task got none, since it may be an interactive shell or a suite of tests.

**Fix.** Where the launcher might miss a crash, a process has [a witness of its own](../../crates/shoal/src/init/rank_monitor.rs) from the loading of the library until start-up is over. In a job of one it stays until `MPI_Finalize`.
Until the process is known to have siblings, the witness acts only if a filter reads the process's output. It leaves alone a batch script, a shell at a terminal, a parent that reads the pipe itself, and a tool that an MPI program has started.

**Test.** `a_crash_before_mpi_init_counts` and `a_pipeline_hides_no_failure_of_a_sole_task` in [witnesses.rs](../../tests/suite/launch/witnesses.rs) fail without the fix. `a_script_that_sees_its_programs_crash_or_was_not_launched_goes_on` holds its bounds.

**Cost.** One more short-lived process for each such rank. A sole task's script that pipes a program into a filter is killed when that program fails, even with `pipefail`, which cannot be seen from outside.
To kill the filter instead would spare the script, but `./model | tee log; rm input` would go on.

**No fix is possible** for a process that dies before it has loaded Shoal, since none of Shoal's code has run.
