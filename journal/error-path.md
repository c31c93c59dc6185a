# The error path

Six real ocean models were given a fault. In each, every survivor crashed inside Shoal's own error path, and an innocent
rank was named. Output was lost too, and the exit status hid the cause.

## The faults, and why nothing had found them

| Fault | Cause | Why the tests and audits could not see it |
|---|---|---|
| Any abort or fatal error segfaulted after internal I/O | We flushed every negative unit, before reporting. gfortran keeps a unit with no stream after an internal write, numbered like those of `NEWUNIT=` | The one Fortran test of an abort took its file's name from the command line, so it never wrote to a string. It had one rank. The audit's workload is C |
| Only the ranks that had the error saved their logs | A rank that was told of an abort called `_exit` | One rank again. The audit writes its records itself, so that they survive SIGKILL |
| `printf` appeared late, and never from a rank that crashed | A launcher gives a rank a pipe, which C buffers fully | The launcher's tests run shell scripts. The C tests print once, just before a clean exit, or to standard error, and are read after the job |
| The status was 101, not 139 or 3 | The survivors' abort overruled the rank that had failed | Tests of the default handler asked only for a status that is not 0. Those of the first failure had no survivors that abort |
| `STOP` without `MPI_Finalize` gave status 0 | The launcher looked only at exit codes | The audit had this very case, and *required* status 0: it was written from the code's behaviour, and no promise said otherwise. So did a test of spares |

All of our programs were written by people who knew the library, to check one thing each.
[ocean.f90](../tests/fortran/ocean.f90) is written as a model is, and its tests read every rank's files.

## The design

The order is: the report, the word to the other ranks, each rank's own output, and then the launcher. Whatever touches
the program's state is an [attempt](../crates/program/src/exit/attempt.rs): it runs on a stack of its own, and a fault or a
timer switches back. From the first moment the library allocates from a spare block, and frees nothing. The first version switched to it
too late for a bad argument, whose text was written before the handler was known; errors are now written there too. If even the engine
cannot be had, as when a signal handler aborts inside a call, the rank prints its own line and dies, and the others report that.

Ways to save gfortran's units, of which only the last two were built:

| Option | Verdict |
|---|---|
| Call `exit` | It runs the program's handlers, which may call MPI, and `free` |
| Flush in a forked child | The parent's other threads go on writing the same buffers, at a shared offset, so lines would double |
| Flush in a new thread, with a deadline (as before) | Making a thread needs `malloc`. One locked unit costs all that come after it, and a crash is fatal |
| Ask first whether a unit is internal | `FNUM`, `FTELL` and `ISATTY` go through the missing stream too, and `INQUIRE` needs the runtime's private layout |
| `GFORTRAN_UNBUFFERED_ALL` | It alone survives SIGKILL, but costs a system call a statement and is read before we are loaded. Left to the user |
| Flush unit by unit, in attempts | **Kept.** It needs no heap. An internal unit faults, which a debugger shows, and is skipped |
| Run the runtime's destructor | **Kept for last**, if a unit was locked: it takes no unit's lock. Not always, since a thread that still runs would reopen unit 10 as `fort.10` |

That design could write a buffer twice, or close a unit under a running thread. [Threads are now halted first](bugs/output-saved-while-in-use.md).

The ranks do not acknowledge an abort: they get a fixed 0.2 s. An acknowledgement from every rank would be a protocol of
its own, which a dead rank would still turn into a timeout.

## Each launcher's status

Measured with Slurm 22.05 and Hydra 5.0.2.

- **Slurm** reports the greatest status of any task: an exit with 3 and a later SIGKILL give 137. So survivors exit with
  1, not 101. And since a PMI abort makes Slurm kill the tasks, they exit by themselves first. The plan had been to record
  a dying rank's status in shared memory for the survivors to adopt; exiting with the least needs no record, and covers `_exit`.
- **Hydra** kills all ranks when one exits unannounced, and the first version gave 9 for `exit(3)`. Now such a rank aborts
  the job itself, provided that no error handler could have let the job go on. A rank that crashes does not, since the
  abort would cut its backtrace and its core short. So there the status is Hydra's own, and the others' Fortran logs are lost.
- **`shoal run`** knows who ended first, and whether its PMI session was finalized. After an abort it sends SIGTERM and
  SIGCONT, so a rank that is paused or cut off saves its logs too.

The handler for `exit` is registered when the library is loaded. From `MPI_Init` it would run before a program's own
handler or static destructor that finalizes. Shoal's hears of the exit last.

## A rank that was left out

An abort and an exit [ask for membership](left-out.md) first. A woken rank could then no longer end the survivors, but its
status still became the job's, and under Slurm's `--kill-on-bad-exit=1` that is fatal too. Now it withdraws, which is one
request that `shoal run` adds to PMI-1. Under other launchers it exits with 0. Only a rank that the others have left out does
either: if a lack of a majority were enough, a job split in halves would succeed.

## What a second reader found

- A handler that the program installs later may call the one before it, as Rust's `signal-hook` and Tokio do. That was
  ours, so a SIGTERM that the program meant to survive ended it. Ours now acts on a request to end only while it is the installed one.
- An attempt inside another counted the ticks of two timers, so an aborting rank had half the patience for its files.

Three tests had been replaced, and the same reader, who had not written the changes, checked whether they were as strict:

| Test | Finding | Now |
|---|---|---|
| `too_few` in [spares.rs](../tests/endurance/spares.rs): status 1 for 0 | As strict. The status is exact, and each survivor's and spare's own status is still counted from its parent's line | Unchanged |
| `job_ends` in [checks.py](../tests/audit/checks.py): status 1 for 0 after an exit | **Weaker.** 0 had vouched for every process, but the first cause's 1 hides a survivor that fails later | `shoal run` counts later failures in a line. The check also requires that the launcher blames the culprit alone, and that all others come out of `MPI_Finalize` |
| `abort.f90`, removed for [fortran_logs.rs](../tests/suite/diagnosis/fortran_logs.rs) | Stricter on logs, reports and I/O statements, but it **lost** the job of one rank and the abort through `mpi_f08` | Restored, beside the model |

The new test of a woken rank under Slurm at first lacked `--wait=0`, without which the tests' cluster ends a job a second after
any task exits, even with 0. It has that flag now, as [recovery](../docs/recovery.md) prescribes, and keeps `--kill-on-bad-exit=1`.

Once, at a load of about 100 on 32 cores, the refusal of `srun --mpi=none` had its status but not its line. `srun` had said
"Force Terminated" and may have dropped the output; 30 more launches did not show it again, so the cause is not known.
