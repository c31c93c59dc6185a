# A respawn renamed the file that a living rank was writing

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** All ranks shared `> out.txt`. After a respawn that was empty.

**Cause.** The fix for emptied logs renamed them.

**Fix.** They are copied.

**Test.** `mended_bugs_of_the_launcher_stay_mended` in [scripts.rs](../../tests/suite/scripts.rs).
