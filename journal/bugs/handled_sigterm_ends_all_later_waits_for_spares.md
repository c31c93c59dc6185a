# After a SIGTERM that it outlived, a job never again waited for a spare

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** A later crash ended the job at once.

**Cause.** The fix that lets SIGTERM end a wait called off all later ones too.

**Fix.** The signal calls a wait off only if a crash awaits recovery.

**Test.** `mended_bugs_of_the_launcher_stay_mended` in [scripts.rs](../../tests/suite/scripts.rs).
