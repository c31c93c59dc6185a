# What no launcher tells

A model that wrote none of the code found these, in the journal and by testing launchers.

## Open, since no fix is known

**A spare takes a rank of another role, if only a variable or an input file makes the roles differ** ([test](../../tests/suite/recovery/keepers.rs)). The same goes for a newcomer.
Ranks that are alike differ in variables too, such as a GPU's number or a scratch folder, so to compare them all would refuse jobs that run right. Nor can Shoal compare those that the program reads: a spare has read none yet, and a program may read its own scratch folder.
The program, its libraries, its arguments and its folder are compared. `SHOAL_ROLE` is for the rest.
No comparison can be complete: a program may choose its role by the launcher's own variable for its rank, which differs for every spare.

One more fix was tried, as a wrapper: it put every variable that the executable names into `SHOAL_ROLE`. That refused the test's spare. It also refused that of the same program with `SCRATCH=/tmp/$PMI_RANK`
for `SHARE`, which recovers with the right sum today (both measured). The two make the same calls and read one variable each, so only the meaning of its value tells them apart. It would miss input files too.

**A `--job` name that is used twice in new containers joins two launches, if their commands are the same** ([test](../../tests/known/reused_job_name_joins_two_launches)).
A machine's second launch then has exactly what its first would have had, if it had come late. A bound on that lateness would refuse machines that are slow to boot.
The test's launches differ only in `SHARE` and `TMPDIR`, and the machines of one right job may differ in just that way, as above. Two launches may also differ only in an input file, and then nothing that a launcher sees is different. So no fix is possible but a new `--job`.

**Plain `srun`, Hydra and `mpirun` wait for a frozen rank, though the job has finished without it** ([test](../../tests/known/other_launcher_waits_for_a_frozen_rank)).
A survivor's only request is an abort, which would also kill ranks that are writing the result after `MPI_Finalize`. A witness could kill one stopped process of its own node, but nothing runs on a frozen node.
Those launchers also own the status of a node that is lost after `MPI_Finalize`. Shoal's `mpiexec` and the batch script end such a job, and give the right status.

## No bug of Shoal's

| Lead | Why |
|---|---|
| Another launcher's store has the job's secret in clear | Ranks share nothing else. An exchange of keys would hide it only from somebody who can read the launcher's traffic and not write it, and the fifth promise leaves out whoever can read. Whoever can talk to the store can pose as a rank, or end the job |
| `MPI_APPNUM` is 0 for all of `--multi-prog` | Slurm gives a task no number. Spares do not depend on it. docs/slurm.md now says so |
| `-x` reaches only the program that it stands before | `--help` says so, and scripts may rely on it. Open MPI 5.0.11 gives it to all programs (measured). `-genv` does that |

## Not repeated

**SIGTERM to a job that a node had joined hung the launcher.** In 52 jobs, with and without an earlier crash, every launcher that got the signal ended within 3 s.
A newcomer that had taken a rank and got no signal waited for spares until `SHOAL_OUTAGE_DEADLINE`, as any survivor does.

**One rank's `MPI_Finalize` failed after a suspension of the whole job** (seed 19700 of the audit). It passed ten more runs.

**`shoal status` named a straggler in a healthy job with halos.** It named none in 12 such jobs of 32 ranks, on four cores at a load of about 40.
