# Under Slurm, a job that was over waited for a stopped rank

Cases: `failed_job_in_slurm_waits_for_a_frozen_rank`, `sigterm_hangs_mpiexec_in_slurm_with_a_stopped_rank`.

**Found by** a model that wrote none of the code, testing Slurm.

**How it showed.** The other ranks exited with an error, or died of SIGTERM, and `mpiexec` waited for ever.

**Cause.** It gave tasks up only after some `MPI_Finalize`, and sent no SIGCONT after a request to end.

**Fix.** Each task says every 5 s that its rank runs. One that has been silent for 30 s, has not finalized and has missed another's end is killed, once only such tasks are left.
A request to end is followed by SIGCONT, and a reader that then takes nothing for 10 s is given up.

**Test.** `a_stopped_rank_is_killed_when_the_others_have_given_up` and `sigterm_wakes_a_stopped_rank` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** A line of a few bytes from each task every 5 s.
