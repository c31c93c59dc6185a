# Containers and tight limits

No case. All came from the attack on [the session with no number](session-zero.md).

| How it showed | Cause | Fix |
|---|---|---|
| In a container, a launcher in the background was stopped by what was typed for the shell | It compared its process group with the terminal's, and neither had a number | It no longer compares. It reads with SIGTTIN blocked, so the kernel refuses a read from the background |
| As process 1, a launcher at the rendezvous ignored SIGTERM and Ctrl-C until its deadline | Linux drops a signal that process 1 does not handle | It handles both from the start |
| A rank that is process 1 saved its output at SIGTERM, and then ran on | The same, when it raised the signal again | It exits with 128 plus the signal |
| Under `ulimit -v` or `-d` of up to 200 MiB, a rank died of SIGABRT | Rust aborts when an allocation fails | The library's allocator names the limits, saves the output and exits with 1. That covers an allocation at any time, which a check at start-up would not |
| With `ulimit -u` just above what the launcher asked for, `MPI_Init` said only "Resource temporarily unavailable". Short of memory, the launcher advised `--fork` | The supervisor's threads were not counted, and only one of the library's threads explained its failure | They are counted, and one function explains for all |

Three errors are prompt but poorly worded, and were left: with no `/dev/null` the launcher blames the program; with `ulimit -f 0` a rank dies of SIGXFSZ; and with loopback down, `MPI_Init` calls a node cut off.

**Test.** [containers.rs](../../crates/cli/tests/launcher/containers.rs) and [containers_and_limits.rs](../../tests/suite/launch/containers_and_limits.rs) hold the first four rows, and each failed before its fix. The last row was checked by hand.

**Cost.** One comparison in each allocation, which was not measured. A rank that runs out of memory leaves no core.

## Other surroundings

[Thread-local arrays](thread-local-arrays.md) led to a search for what else a valid program brings along. One program checked random collectives and messages on 3x2, lost a rank, shrank and went on (measured, emulated nodes, mostly one run each). It was right with:

- traps for floating-point exceptions, `-Ofast`, `-pg`, AddressSanitizer, `MALLOC_PERTURB_` and `mlockall`;
- 5,000 timer signals a second without `SA_RESTART`, all signals blocked, SIGCHLD ignored, and `system`, `popen` or `fork` amid pending calls;
- 3,000 open files, a deleted working directory, no `HOME` or `TMPDIR`, `clearenv`, and a `clock_gettime` whose wall clock jumped by decades;
- buffers that were unaligned, read-only or in mapped files, and `ulimit -s` from 64 KiB to unlimited.

Several of these also ran with a node paused or cut off, or under Hydra. Fortran's static arrays of 3.4 GB worked with `-mcmodel=medium`. Other allocators and locales were not tried.

With `MPI_Init` the program used 55 KiB of its thread's stack, and so crashed with 32. After it, it used 24 KiB. ThreadSanitizer cannot see the library's locks, and reports races in it unless it is given `ignore_noninstrumented_modules=1`.

## A hard limit on the size of files

A node's shared memory then is one sparse System V segment, which can only be attached whole. Two things followed.

- Under a `ulimit -v` of 4 GiB as well, two ranks could not use a single copy of their communicator ([test](../../tests/known/two_limits_leave_few_groups)).
- `mlockall` fills the segment. Under that limit a lone rank had 1,098 MiB resident, and 7 with `MCL_ONFAULT`. Without the limit the segment has 16 TiB, and that was not run.

The second [is mended](mlockall-fills-shared-memory.md). That did not mend the first, since each process must still attach all of the segment once, and a larger one would fail programs that have used more of their limit by then.
It needs either smaller rooms or a segment for each, which was rejected there.
