# `shoal status` was slow on a crowded machine, and left out a stopped rank

No case. The audit's `status_names_the_culprit` failed in 4 of its 1,499 seeds. Only the family `patience` asks for a status, and `make test` runs none of its seeds.

## Slow

**How it showed.** With a load of over 500, the verdict took 6.7 to 7.5 s in seeds 2057, 2137 and 2177, where 5 s are allowed.

**Cause.** Even given a PID, the tool read every descriptor of every process of its user's. If a node was silent it did so again, to see whether the job had ended.

**Fix.** It looks at that process, or else at its descendants, and afterwards at the ranks that it has found. It searches the machine only if those show no job.

| Measured on three cores, beside 40 busy processes with 1,000 descriptors each | Before | After |
|---|---|---|
| Seed 2057, in which a silent node and the look itself take 3.2 s | 9.8 s | 3.6 s |
| Seed 2137 | 3.2 s | 1.3 s |

**Test.** `given_a_pid_it_does_not_search_the_whole_machine` in [status.rs](../../tests/suite/diagnosis/status.rs) fails without the fix.

**Cost.** None. Without a PID one search remains, since nothing else lists a user's jobs.

## Incomplete

**How it showed.** In seed 2117 the node of ranks 5 and 6 was paused, and the verdict named only rank 6.

**Cause.** The load only chose the moment. The pause fell in a broadcast on an intercommunicator, of which each side had one of those ranks. The verdict named the absentees of one stalled group.
By reading, it named no stopped rank at all if that group had none, and waited for a member that in turn waited for one.

**Fix.** A silent node is named with all its ranks. If the group's absentees can run, those that cannot are named at the end of the verdict.

**Test.** The two in `cli/src/status/verdict.rs` fail without the fix.

**Cost.** None.

## Attacked

Four ranks ran under `shoal run`, on two `--machines`, under Hydra behind a wrapper, after a double fork, in one PID namespace, and in one each.
Given the PID of any rank, or of any process above one, the tool named the right rank and no other (measured). Ranks that were already in `MPI_Finalize` were not named.
A paused node outside the stalled group came at the end of the verdict. Under Hydra a rank that forks twice is no longer below `mpiexec`, so only a rank's PID finds that job. By reading, that was so before.

## Without a PID

Among 1.5 million descriptors the tool took up to 11 s (the case `status_searches_every_descriptor`). It now reads 64 of a process's descriptors, and the rest only if that has a job's directory mapped.
`without_a_pid_it_does_not_read_every_descriptor` fails without that.
