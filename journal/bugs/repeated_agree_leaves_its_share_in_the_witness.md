# Ranks that went back from a shrink to an agree cleared one that had missed it

**Found by** a model that wrote none of the code, testing the fixes of the core.

**How it showed.** In an outage, each rank tried an agree, a shrink of the world, and the agree again. Three took the result and one did not. All four went on together, with status 0.

**Cause.** A rank's entry for the shrink says that it has given up the agree. That entry outlives the call, and stayed as it was when the rank claimed the agree after all.

**Fix.** Claiming spoils the entry's shares, so the shrink clears nobody. A rank whose shares had been counted already leaves the job. Once a shrink has cleared an agree, the next agree is a new one.

**Test.** `a_rank_that_goes_back_from_a_shrink_to_the_agree_clears_nobody_of_missing_it` and `an_agree_after_a_shrink_has_cleared_the_last_one_is_new` in [outages.rs](../../crates/sim/tests/sim/recovery/outages.rs). Both fail without the fix (simulated).

**Cost.** If ranks change between the two calls and none takes the agree's result, they can all leave the job, as before.
