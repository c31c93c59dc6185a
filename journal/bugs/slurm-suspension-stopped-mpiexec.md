# After Slurm had suspended a job, mpiexec stopped itself for good

Cases: `slurm_suspend_stops_mpiexec_for_good`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** After `scontrol suspend` and `resume` the ranks finished, and `mpiexec` stayed stopped.

**Cause.** Slurm sends SIGTSTP, SIGSTOP and SIGCONT. The launcher was still passing on the first when the others came, and obeyed it afterwards.

**Fix.** Both launchers stop only if no SIGCONT has come since.

**Test.** `mpiexec_does_not_stop_for_a_suspension_that_is_over` in [slurm.rs](../../tests/suite/launch/slurm.rs).
