# A wrapped program's `_exit(0)` counted as status 1

Case: `wrapped_exit_0_fails_with_few_files`. It came with [the fix for late crashes](wrapper-hid-a-late-crash.md).

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** With `ulimit -n 128`, sixteen wrapped ranks ended by `_exit(0)`, and the job had status 1. Before Linux 6.15 that was so under any limit.

**Cause.** Only a pidfd told the launcher of an `_exit`, and it took none once half of its descriptors were in use.

**Fix.** The library stands in for `_exit` and `_Exit`, and tells the launcher. The launcher counts the pidfds when it deals nodes to proxies, and uses all but 16 descriptors.
The same hole let `_exit(0)` hide a failed `MPI_Finalize` from other launchers. That now gives 1.

**Test.** `a_wrapped_program_may_end_without_its_exit_handlers` and `skipping_the_exit_handlers_hides_no_failed_finalize` in [witnesses.rs](../../tests/suite/launch/witnesses.rs) fail without the fix.

**Cost.** Two more exported names. `exec` and Python's `os._exit` do not pass through them, so they still need the pidfd. Without evidence the status is not 0.
