# Nobody owned the status, streams and signals of a Slurm step

Cases: `mpiexec_in_slurm_*`, `mpiexec_puts_heterogeneous_job_on_one_node`, `batch_job_completes_without_a_lost_nodes_result`, `batch_script_loses_its_settings_with_export`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A lost node or a full disk gave status 0, and a recovered job 137. Large input or a frozen rank hung the job. SIGTERM became SIGKILL.

**Cause.** `mpiexec` became `srun`, and the batch script fell back on the status of `srun`.

**Fix.** `mpiexec` stays as its parent. Each task reports on a marked line, and the ledger of `shoal run` judges. The script uses the same code.

**Test.** `a_task_that_is_lost_with_its_node_fails_the_job` in [slurm.rs](../../tests/suite/launch/slurm.rs). The four tests after it cover the rest.

**Cost.** One more process for each rank. The script's input goes to rank 0 alone.
