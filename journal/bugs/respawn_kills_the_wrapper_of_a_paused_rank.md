# `--respawn` killed the healthy wrapper of a paused rank

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The wrapper never copied the rank's committed output to its archive, and the status was 0.

**Cause.** The fix for stopped ranks killed the outermost process too.

**Fix.** A wrapper is killed only if it is stopped itself.

**Test.** `mended_bugs_of_the_launcher_stay_mended` in [scripts.rs](../../tests/suite/scripts.rs).
