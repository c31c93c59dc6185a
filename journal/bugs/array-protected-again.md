# An array that was protected again got the first value of its earlier life

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A wrong sum with status 0, or a refusal, after one crash.

**Cause.** A count of 0 was remembered only within one pass.

**Fix.** A name that the checkpoint has with no bytes begins the pass as protected with a count of 0.

**Test.** `a_name_that_had_a_count_of_0_restores_nothing_after_a_recovery` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
