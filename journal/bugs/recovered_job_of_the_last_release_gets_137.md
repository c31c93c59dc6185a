# The new launcher failed a recovered job of the last release

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** A program with the library of 8e622f71 recovered under `--respawn` and finished, with status 137.

**Cause.** In a job that nodes can join, that library names no process as it finishes, and means all that have not finalized. Nor do its processes say that they have joined, so respawned ones passed for applicants.

**Fix.** A launcher to which no process has given its number reads both as that release did.

**Test.** `make trials` [mixes this build with each release](../../tests/trials/other_build/run).

**The other way round,** the last release's launcher gives a new program the status of its lost rank. The library cannot tell that launcher from 0.1.0's, which would end the job at a request that it does not know. So a new program needs the new launcher.
