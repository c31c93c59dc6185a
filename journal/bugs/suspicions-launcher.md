# Suspicions about the launcher

| Suspicion | Outcome |
|---|---|
| `shoal run` does not end when `--fault` has touched every rank and some stay stopped | Reproduced and [fixed](stopped-ranks-killed.md): `a_job_that_injected_faults_have_left_with_only_paused_ranks_ends` |
| A stalled reader blocks the keeper, so signals do not reach the ranks | Reproduced and [fixed](launcher-loses-output.md): `signals_reach_the_ranks_while_nobody_reads_their_output` |
| `mpiexec -ppn 1 -n 4294967295` ends in SIGABRT, and `-wdir /nonexistent` blames the program | Reproduced and fixed: both are checked first. `an_absurd_count_or_a_missing_directory_is_named` |
| An absurd `PMI_SIZE` ends in SIGABRT | Reproduced and fixed: the client refuses it, and a rank that is not below it. `a_rank_or_a_size_that_cannot_be_right_is_refused` |
| A tight `ulimit -v` or `-d` ends in SIGABRT | Reproduced and left. With limits of 12 to 80 MB a rank can die in `MPI_Init` with "memory allocation of N bytes failed"; 128 MB was enough for two ranks. The launcher names the rank, the status is 134, and nothing hangs. Any later allocation can fail in the same way, so a check at the start would only move the edge |
| `shoal run` waits for a spare that nobody dismisses | Not reproduced. With every working rank paused for good, the agents dismissed the spare after their minute, and the job ended with 137 |
| `srun` waits for a frozen node | Slurm's own: it waits for tasks that only that node's daemon can end. The survivors finish, and docs/slurm.md says to give the job a `--time` |
| If machine 0 cannot get its port, the others wait for their deadline | By design. Without the port it has no way to reach them, and to them it is a machine that has not started yet. They end at `--rendezvous-deadline`, with an error |

A supervisor that is frozen in start-up is the case `machine_paused_in_startup_hangs_others`.
