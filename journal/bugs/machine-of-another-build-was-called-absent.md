# A machine that was not upgraded was called absent

Case: `machine_of_last_release_is_called_absent`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** Both launchers waited until the deadline, and then blamed the network.

**Cause.** A call that could not be decoded was dropped, and no call named its build.

**Fix.** After the proofs, both ends name their builds. A caller of another build fails within seconds, with both names. Machine 0 waits on, since the caller may be of the next job, and names it at its deadline.

**Test.** `a_launcher_of_another_build_is_named_on_both_sides`, in `crates/cli/tests/launcher/machines.rs`. It fails without the fix.

**Cost.** One more round trip for each call. All launchers of a job must be of one build.
