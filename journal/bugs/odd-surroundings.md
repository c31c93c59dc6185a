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

**Test.** [containers.rs](../../crates/cli/tests/launcher/containers.rs) and [surroundings.rs](../../tests/suite/surroundings.rs) hold the first four rows, and each failed before its fix. The last row was checked by hand.

**Cost.** One comparison in each allocation, which was not measured. A rank that runs out of memory leaves no core.
