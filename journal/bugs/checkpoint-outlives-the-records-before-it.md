# A checkpoint reached the disk before the records that it followed

Found by a model that wrote none of the code, testing the resilient loop. Case: `checkpoint_outlives_the_records_before_it`.

**How it showed.** After a loss of power, the resumed job left half of its records as zeroes.

**Cause.** A commit did nothing about files.

**Fix.** It syncs every regular file that is open for writing, whoever opened it.

**Test.** `a_sample_of_losses_of_power_loses_nothing` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** Commits sync; [the figures](../commits-and-files.md).
