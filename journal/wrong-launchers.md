# Wrong launchers, ignored flags and errors that misled

## The problem

At 0162ec0, a user who started Shoal the way they start another MPI could get a different job from the one they asked for,
and status 0. Plain `srun` gave N jobs of one rank. `mpirun` in an allocation of 64 nodes used one. `--bind-to core` did nothing.

## Options

**A launcher without PMI-1.** Speaking PMIx is the cure for some launchers, and is still to come; plain `srun` offers nothing
to speak to. A warning would be lost among N ranks' output while they overwrite each other's files. So `MPI_Init` fails.

What counts as evidence matters more. `SLURM_NTASKS` does not: a batch script has it, and may run a serial tool. Only what a
launcher gives its tasks does: a size above 1, or a rank above 0. PMIx and PALS give a rank and no size. There task 0 refuses too,
unless another variable says that it is alone, since otherwise it would run the whole model while the others fail. There is no
setting to overrule this: `mpiexec -n 1` before the program already says "a job of one".
[The table](../crates/shoal/src/init/foreign.rs) has eleven launchers. Plain `srun` and Open MPI's `mpirun` were tried
for real. The other rows, and the allocations of batch systems other than Slurm, have not met the real thing.

The refusal was sometimes lost: at the first bad exit `srun` ends the step, and drops lines that are still on their way. Without
PMI a task cannot learn that its line has arrived, so it stays for a second after writing it. With the second task started 0.6 s late,
the line was lost in 2 runs of 12 before, and in 6 of 12 if half of its packets were dropped too. Now it was in none of either 12.

**Flags.** Refusing all that Shoal cannot honour would break build systems, which pass `--oversubscribe` and `--mca` by habit.
Warning of all would teach users to skip the warnings. So a flag is one of three kinds:

| The flag | Examples | Outcome |
|---|---|---|
| Asks for what Shoal does, or can do | `--oversubscribe`, `--bind-to none`, `-host localhost:4`, `--map-by ppr:4:node` | Honoured |
| Could only change the speed, or has nothing to act on | `--bind-to core`, `--mca`, `--latency` with one node | A warning |
| Would change what the job is | `-n 2 -n 4`, `--map-by ppr:2:socket` with no `-n`, any unknown flag | Refused |

**An allocation of several nodes.** `mpirun` could call `srun` itself, but Shoal executes nothing remotely. A warning would be
read when the allocation's hours were spent, so `mpirun` refuses. `shoal run` only warns, since emulating on one machine is its purpose.

**"Success (os error 0)".** The ranks of a node ask the kernel who is at the other end of their socket. For a peer in another
PID namespace it gives the process id 0. rustix keeps that field in a type that cannot be 0, and the result read as an error.
Shoal needs only the user, and now asks for it itself, so such jobs run. They do without single copy, and `shoal status` cannot
tell whether a rank in another namespace is stopped or dead.

**Another MPI's handles.** Looking for a second library at `MPI_Init` would miss a stray `mpif.h`, and would refuse programs that
load one and never call it. So [the handle is examined](../crates/mpi/src/foreign.rs) once it has been found invalid, which costs
a correct call nothing. MPICH's have their kind in four bits; Open MPI's are addresses in C, and small numbers in Fortran.

## Why the tests and audits could not have found these

| Fault | Why not |
|---|---|
| N jobs of one | Every test used a launcher that Shoal supports, and the Slurm tests always passed `--mpi=pmi2`. "With no launcher, a job of one" was tested as a feature, in a clean environment only |
| Ignored flags | The test passed `--mca` and `-bind-to`, and checked that the job *ran*. Ignoring them was the specification |
| `mpirun` on one node of several | No test ran `mpirun` inside Slurm. On one machine the results would have been right anyway |
| `-x` across a colon | The colon's test used `-env` and `-genv`, and `-x` was tested with one program. The help said "for all", so code and text agreed with each other and not with Open MPI |
| "Success" | The Slurm rig and the testbed do use PID namespaces, but put all ranks in the same one |
| Foreign handles | The tests of bad handles checked the error's class, which was right, and not whether its text would help. All their programs were built against one header |
| The README | Its tests run its commands and follow its links. Nothing checks what it leaves out |

The audits held runs against the promises, and the promises begin once a job has started as intended. A job of one keeps them all.
