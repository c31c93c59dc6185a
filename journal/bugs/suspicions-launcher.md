# Suspicions about the launcher

| Suspicion | Outcome |
|---|---|
| `shoal run` does not end when `--fault` has touched every rank and some stay stopped | Reproduced and [fixed](stopped-ranks-killed.md): `a_job_that_injected_faults_have_left_with_only_paused_ranks_ends` |
| A stalled reader blocks the keeper, so signals do not reach the ranks | Reproduced and [fixed](launcher-loses-output.md): `signals_reach_the_ranks_while_nobody_reads_their_output` |
| `mpiexec -ppn 1 -n 4294967295` ends in SIGABRT, and `-wdir /nonexistent` blames the program | Reproduced and fixed: both are checked first. `an_absurd_count_or_a_missing_directory_is_named` |
| An absurd `PMI_SIZE` ends in SIGABRT | Reproduced and fixed: the client refuses it, and a rank that is not below it. `a_rank_or_a_size_that_cannot_be_right_is_refused` |
| A tight `ulimit -v` or `-d` ends in SIGABRT | Reproduced and [fixed](odd-surroundings.md) |
| `shoal run` waits for a spare that nobody dismisses | Not reproduced. With every working rank paused for good, the agents dismissed the spare after their minute, and the job ended with 137 |
| `srun` waits for a frozen node | Slurm's own: it waits for tasks that only that node's daemon can end. The survivors finish, and docs/slurm.md says to give the job a `--time` |
| If machine 0 cannot get its port, the others wait for their deadline | By design. Without the port it has no way to reach them, and to them it is a machine that has not started yet. They end at `--rendezvous-deadline`, with an error |

A supervisor that is frozen in start-up is the case `machine_paused_in_startup_hangs_others`.

## False alarms and wrong words

| Suspicion | Outcome |
|---|---|
| 200x2 with 10% loss had a broken link on a crowded machine | Not run again. It was seen once, before [full links](full-links.md) were told from broken ones. Beyond that, [a starved process looks like a paused one](../../docs/promises.md#limits) |
| 64x64 lost healthy ranks at 680 ranks a core | Not run again. A rank's turn then comes seconds apart, and one that gets no processor for 7 s cannot be told from a paused one |
| A cut during `MPI_Init` takes 16 to 18 s, and is blamed on a firewall | Reproduced: 15.6 s. The error now names a cut as the other cause. The time has [its own fix](cut-in-start-up.md) |
| With only 70 to 84 bytes passing, errors named a healthy node | Not run again. Such a node is now [silent](heartbeats-shorter-than-errors.md), and the test of that tries limits from 20 to 390 bytes |
| A user's operation on an intercommunicator; `SHOAL_ALGORITHM=tree:nonsense` | [Fixed](suspicions-mismatches.md) |
| 40,000 persistent collectives fail, where the journal claimed 65,000 | The claim was stale, and is corrected: each that is in use has [two to four mappings](../address-space.md) of the 65,530. By reading: an attempt to reach the limit again ran out of time |

## What the documents admitted

| What was admitted | Outcome |
|---|---|
| A slow link is called broken | [Fixed](full-links.md) for a full link. Round trips of seconds remain a [known issue](../../docs/known-issues.md) |
| A short accept queue | [Fixed](floods.md) |
| An agent that blocks in the allocator | Left, and not reproduced. It takes a state of over the 2 MiB that its thread reserves, while the program locks its address space for 7 s. The result is an error, not a wrong answer |
| No processor for 7 s | No fix is possible. Such a process does just what a paused one does, and that must be an error within 10 s |
| A fifth of all packets lost | Dismissed. The promise is a tenth, and at some rate loss cannot be told from a cut in 10 s |
| A loan that cannot be read | [Fixed](sandbox.md) |
| A link that the call does not need | Dismissed. There is a fault between two of the group's nodes, the error names it, and docs/promises.md says so |
| A node with one link left | [Fixed](one-link-left.md), but for one lost packet among 1,000 nodes |
| No side has a quorum | By design. A rank cannot tell that from being the minority, whose majority may have gone on. One side comes before availability |
| A rebuild loses its spare after 15 s | By design. A reservation that never lapsed would be lost with a dead rebuild. The group gets an error from its first collective, as if the spare had died just then |
| The first interface is the node | Left. It is a real fault with a prompt error. To move the control traffic would be a new feature |
| Launchers kill survivors | [Fixed](hydra-killed-survivors.md) for programs that call the recovery functions, and open for others. Without its option Hydra kills by design |
| Private memory | [Traced](private-memory.md), and open |
| The wrong culprit | [Settled](suspicions-groups.md) |
| A fault in `MPI_Finalize` costs the report healthy ranks | Left. The page lists who is missing, and to wait for them would pass the 10 s. The 6 s for a greeting are still untried at thousands of ranks |
| `shoal status` passes the budget of packets | [Fixed](status-over-budget.md) |
| A restarted machine is no spare; a wildcard does not stay pending | Dismissed. The promise allows a refusal, the receive ends with an error, and both are documented |
