# Hydra killed the survivors of a crash

Case: `hydra_kills_survivors`.

**How it showed.** Under Hydra with `-disable-auto-cleanup`, one rank's crash killed the other ranks of its host, unless each ran under `shield.sh`.

**Cause.** [Hydra's own](other-launchers.md): it does so when one of its children dies of a signal. We had said that no fix of ours could reach that. This was too strong: it holds only once `main` has begun.

**Fix.** As the library is loaded, it [forks](../../crates/program/src/exit/shield.rs), and the parent does what the script does. Hydra gives its ranks no sign of the option, so the fork is kept to
where it is wanted and safe: the parent is Hydra's proxy, the executable names an `MPIX_Comm_` function, and there is one thread. Until the rank asks for error codes, its shield dies as it did, and nothing changes.

Other programs, such as Python, still need the script: [the known issue](../../tests/known/hydra_kills_survivors_of_a_plug_in/README.md) says why. A SIGKILL to the shield itself, or to the rank's whole process group, also still ends the host.

**Test.** `sites::under_hydra_a_program_that_recovers_needs_no_wrapper`, which fails without the fork. By hand, with and without the option: standard input arrives, SIGUSR1 to Hydra reaches each rank once, and
SIGTERM and SIGINT end the job with all logs saved.

**Cost.** One sleeping process for each rank of such a program. Hydra knows the shield's number and not the rank's. Where a signal ends a rank that has asked for error codes, Hydra's status
changes: it was 143 for 15 after SIGTERM, and without the option, 9 for 11 after SIGSEGV (measured once each).

**Attacked.** A second reader found two new bugs. The shield swallowed signals: a wrapper that notes `$$` and then runs the program has the shield's number, and its SIGTERM, SIGUSR1 or alarm did nothing.
And with SIGCHLD ignored, a job that had succeeded ended with status 1. The shield now passes on all that does not come from Hydra or the rank, gives up the program's name so that `pkill -f` misses it,
and resets SIGCHLD for itself. `sites::under_hydra_a_shield_passes_on_a_signal_that_is_meant_for_its_rank_and_the_ranks_status` failed in both ways before. The cost is that a stranger's signal to both processes comes twice.
SIGSTOP to the shield still stops only the shield. Exit statuses and SIGUSR1 to Hydra were as without a shield, and programs with AddressSanitizer and ThreadSanitizer ran.

A third reader found that the shield kept the rank's inherited descriptors. A pipe that the rank closed did not end, so a program that then waited for its reader hung. The shield now closes all but standard error and Hydra's socket.
A program whose recovery is in a shared library now gets a shield too, if its executable is linked with Shoal: that shows just as well that `main` has not begun. The tests are
`sites::under_hydra_a_shield_does_not_keep_open_what_its_rank_has_closed` and `under_hydra_a_program_whose_recovery_is_in_a_library_needs_no_wrapper`.
A debugger that Hydra starts is the rank's parent, so there is no shield. One that asks Hydra for the ranks' numbers would get the shields'; that was not tried.
