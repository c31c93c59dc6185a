# Respawns used up the launcher's open files

Cases: `respawns_use_up_the_launchers_files`.

**Found by** a model that wrote none of the code, testing spares.

**How it showed.** On a node of 384 ranks, the fifth respawn failed.

**Cause.** The soft limit was raised only as far as the first processes need.

**Fix.** A proxy raises its own to the hard limit. Its ranks keep theirs.

**Test.** `the_parent_of_ranks_may_open_more_files_than_they` in [faults.rs](../../crates/cli/tests/launcher/faults.rs).
