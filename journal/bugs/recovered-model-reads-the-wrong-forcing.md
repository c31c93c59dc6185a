# A recovered Fortran model read the wrong forcing

Found by a model that wrote none of the code, testing the resilient loop. Case: `recovered_model_reads_the_wrong_forcing`.

**How it showed.** Survivors skipped records from where they had stopped.

**Cause.** Opening a unit that is still connected keeps its position.

**Fix.** A recovery closes the pass's units, and [parks older input](recovery-rewinds-a-stream.md). It finds them by `INQUIRE` on each descriptor. Standing in for `OPEN` was rejected, since a static runtime would then lose its own.

**Test.** `a_sample_of_crashes_leaves_the_output_exact` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** A model that opened a unit only in its first pass must open it in each. It gets an error otherwise.
