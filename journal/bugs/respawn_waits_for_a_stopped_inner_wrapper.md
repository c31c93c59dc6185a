# `--respawn` never replaces a rank whose inner wrapper is stopped with it

Found by a model that wrote none of the code.

**Symptom.** A script runs `timeout 1000 ./model`. That process group is stopped, but not the script. The launcher says "killing it to respawn it", yet no new process comes, and the job waits for spares.

**Promise.** P125: `--respawn` replaces a process that was left out.

**Cause** (read). `Order::KillStopped` (cli/src/launch/proxy/mod.rs) asks only whether the launcher's own child is stopped, and otherwise kills just the program. The stopped `timeout` never reaps that, so the script never ends.

**Fix.** After the kill, the rank's other stopped processes get SIGCONT.

**Test.** `a_rank_that_is_stopped_with_its_inner_wrapper_is_respawned` in [wrappers.rs](../../tests/suite/launch/wrappers.rs). It was seen to fail without the fix.

**Cost.** None.

**Last release.** It waits there too. b691b076 replaced the rank, and 08ddc6a1 brought the wait back.
