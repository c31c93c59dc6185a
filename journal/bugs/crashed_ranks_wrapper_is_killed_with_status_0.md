# The launcher killed a crashed rank's wrapper, with status 0

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The wrapper was still copying files 30 s after the job had finished.

**Cause.** The fix for woken machines killed wrappers too.

**Fix.** For a working rank, only the process that called `MPI_Init` is killed.

**Test.** `mended_bugs_of_the_launcher_stay_mended` in [scripts.rs](../../tests/suite/scripts.rs).
