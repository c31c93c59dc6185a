# What identifies a job, and a spare's program

Both faults gave a wrong sum with status 0.

## Jobs

**Problem.** A job without `--job` was known by its command, and [marks](bugs/same-command-jobs-were-mixed.md) on disk showed when a machine might be a job ahead.
A launch in a new container has no marks. Machine 1 gave up day 1, and its day 2 joined machine 0's day 1.

| Option | Outcome |
|---|---|
| Hash the environment too | Not built. The machines of one job differ in it, and two jobs may differ only in a file |
| Require a name, and keep no marks | Not enough. A script with a constant name would be mixed where it was refused before |
| Require a name, and mark it when the job is joined | Not enough. The launch that puts a machine ahead is one that never joined |
| Require a name, and mark it at the launch | Chosen. It costs a retry a new name, and each launch an empty file |

A mark is for one secret, rendezvous and machine, since launches that differ in those cannot take each other's place.
With a name always there, four mechanisms went: the comparison of commands in `MPI_Init`, machine 0's judging of the others' marks, the list of launchers that had ended by themselves,
and the closing of doors as a job ends. A name that is used twice, in new containers, still cannot be seen.

## Spares

**Problem.** Under `mpiexec -n 4 ocean : -n 2 ioserver`, spares ran `ioserver`, and a rebuild gave them ranks of `ocean`.

| Option | Outcome |
|---|---|
| A pool of spares for each program | Not built. The agreement would have to carry each vacancy's program, and `--spares` a count for each |
| Refuse in `mpiexec` | Misses Hydra, Slurm and `--machines` |
| Compare `MPI_APPNUM` | Misses `--multi-prog`, and scripts that choose a program |
| Compare that, the command and the executable's contents, and fail `MPI_Init` | Built and dropped. It refused coupled jobs that never lose a rank, or lose only ranks of the spares' program |
| Compare the same, and fail the rebuild | Chosen. A hash rides in each node's record, so it adds no barrier, and every member reaches the same verdict from the decision |

Contents are compared and paths are not, since machines may keep one program in different places. Each process of a job with spares reads its executable once; that time was not measured.
Under `--multi-prog` or a script, roles that differ only in a variable or a folder look the same.
