# Hydra died as several hosts finished, and lost their last output

Case: `hydra_dies_as_hosts_finish`.

**How it showed.** With `-disable-auto-cleanup` and no fault, `mpiexec.hydra` died of SIGPIPE in 16 of 16 jobs on ten hosts. Last lines were missing, and the status was 141 (measured, all hosts on one machine).
It is older than the shield, and needs none. MPICH's own library showed it in 5 of 6 jobs on six hosts.

**Cause.** Hydra's own. With that option it goes on watching a rank's socket after `finalize`, and takes its closing for a failure. It then sends SIGUSR1 to all hosts, and writes to one that has just left.

**Fix.** The socket does not close. After `finalize` a rank asks Hydra one more question, which is answered only with that option. It then [leaves the socket](../../crates/shoal/src/init/holder.rs) to a process that holds it
until Hydra's proxy has ended. So no news is sent at all, and no race is left among ranks that finalize. A shield that lingered would have cost each job a second, and most programs have none. All 16 jobs then ended well.

**Test.** `sites::under_hydra_a_rank_that_has_finalized_does_not_pass_for_one_that_has_failed`. Its first job failed in 8 of 8 runs before. The test of [many crashes](hydra-died-of-crashes-at-once.md) has its ten hosts again.

**Cost.** One more request to Hydra in `MPI_Finalize`. With that option, each rank also starts a small process there, which sleeps until its host's ranks have ended, and the rank gets one SIGCHLD.

**Attacked.** By its author: with and without the option, with `-pmi-port`, and under `mpiexec.gforker`. No process was left behind.

A second reader found a new hang. `strace -f`, or a wrapper that adopts orphans and waits for them all, waited for the holder, the holder for the proxy, and the proxy for the wrapper.
Now the holder looks each second whether its tracer or its parent descends from a proxy, and then ends. Such a job is as before the fix: Hydra signals the other ranks' wrappers, and may die.
`sites::under_hydra_a_wrapper_that_waits_for_all_that_its_rank_has_started_ends` failed before.
Nothing went wrong with programs that wait for all their children, ignore or handle SIGCHLD, or fail, crash or call `exec` after `MPI_Finalize`.

A third reader tried 18 ways to wrap a job, and 7 still hung. In six the wrapper no longer descended from the proxy but still had its pipes: `strace -D`, `setsid`, a shell's `&`. The holder now also knows a wrapper by
Hydra's `MPI_LOCALRANKID` in its environment. The seventh waited for the rank's process group to empty, so the holder has a session of its own. All seven end now.
`under_hydra_a_wrapper_whose_parent_has_gone_ends` and `under_hydra_a_wrapper_that_waits_for_its_ranks_process_group_ends` hung before. A wrapper that waits for a cgroup to empty was not tried.

A fourth reader looked for holders that their own session would leave behind. None stayed after a job's end, nor after SIGTERM or SIGKILL to Hydra. The three tests of wrappers passed 39 times on one core beside load.
Of six wrappers none hung. But a PID namespace ends with its rank and takes the holder along, so Hydra signals the other wrappers. That is [still open](../../tests/known/hydra_signals_a_wrapper/README.md).

**Without `bin/shoal`, and under a tracer.** The holder was the command `shoal`, which a program that uses the Rust API does not have, and `strace -f` followed it. It is now a shell, and `shoal witness --hold` is gone.
The library [starts it itself](../../crates/os/src/launch.rs), closes Hydra's leaked pipes before the shell runs, and uses `CLONE_UNTRACED`. The rank looks once at who has adopted it.
`sites::nor_does_it_if_the_library_has_no_command_beside_it` and `nor_does_it_under_a_tracer_that_follows_all_that_it_starts` failed before. Under `strace -f` on ten hosts, 0 of 4 jobs ended well before, and 8 of 8 now (measured).
The cost is that it needs `/bin/sh`, and that a holder which has been adopted stays for its whole second, even if the proxy ends sooner.

**Why the rest has no fix.** A wrapper that adopts orphans and waits for them was not mended: 8 of 8 jobs on ten hosts ended with 141 or 10, though with all their lines (measured).
Every process that the rank can start descends from the wrapper, the proxy waits for the wrapper, and so the socket closes while the proxy still watches it. The same goes for a PID namespace.
By Hydra's source, no request makes the proxy stop watching with that option. Nor can the socket be parked in a message to itself, since the kernel collects such a cycle.

One more way was tried: the rank shuts the socket down as it exits, so that the news comes while all hosts are still there. It was worse. Hydra's SIGUSR1 killed the wrappers, all 8 jobs failed, and 7 lost six or more of their ten lines.
With wrappers that ignore SIGUSR1 all 8 succeeded, against 2. But a rank cannot see the wrappers of other hosts, and hosts that finish a second apart would race as before.

**The shell ran the user's `.bashrc`** where `/bin/sh` is bash, as on Red Hat's systems. Under another name than `sh`, and with a socket for its input, bash takes itself for a remote login.
Each rank's `MPI_Finalize` then waited for that file. The shell now gets `SHLVL=1`, which tells it otherwise. `the_shell_that_holds_a_ranks_socket_does_not_run_the_users_bashrc` failed before.
Three ranks also ended well, and left no holder, under valgrind, gdb and `strace -f`, with SIGCHLD ignored, with standard files closed, with no descriptor free, and when they waited for all their children.

## Refusing the rest at start-up

A rank now starts a holder as a trial in `MPI_Init`, and has Hydra abort the job if that is adopted. An exit would not do, since the wrapper may return 0 whatever its child did.
Ten hosts under the adopting wrapper ended with 141 after all their work, and now end with 1 before any. Two ranks in PID namespaces ended with 10, and now with 1 (measured).

The hard part is to know of the option, since the same wrapper works without it.

| Way | Outcome |
|---|---|
| The rank's environment, the proxy's command line, `PMI_dead_processes` | The same with and without it (measured, Hydra 5.0.2) |
| Sending `finalize` at start-up, to see whether the socket closes | Not built. Without the option the rank could no longer have Hydra kill a stopped rank |
| Refusing every such wrapper under Hydra | Not built. It would refuse containers that work |
| Hydra's own command line, by the process number in the store's name | Chosen. One rank that can read it is enough |

[Still open](../../tests/known/hydra_signals_a_wrapper/README.md) are jobs in which none can. `MPI_Finalize` then names the cause.
