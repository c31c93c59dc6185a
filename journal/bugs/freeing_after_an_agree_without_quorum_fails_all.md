# Freeing a communicator whose agree had no quorum failed every rank

Found by a model that wrote none of the code, testing outages.

**How it showed.** In an outage of 15 s, all four ranks got `MPIX_ERR_NO_QUORUM` from an agree on a duplicate. They freed that, and shrank the world.
Each then left the job, saying that the agree had succeeded for others, which was untrue. The release 8e622f71 does so too.

**Cause.** A shrink of another communicator [shows whether all have abandoned an agree](repeats-after-an-outage.md). It was not asked if the agree's own communicator had been freed, or if a shrink of that had been tried.

**Fix.** It is asked about every agree that was abandoned. After a free, the rank waits up to 8 s for that answer, even if the shrink has yet to begin (`crates/engine/src/fault/no_quorum.rs`).

**Test.** `so_it_does_if_the_agrees_communicator_is_freed_first` and the next, in `crates/sim/tests/sim/outages.rs`, fail without the fix. The one after them holds that a rank which has missed a result still leaves.

**Cost.** Such a rank leaves up to 8 s later, so the others may have to shrink once more. No packet changes.

**What stays.** If no shrink or rebuild answers within those 8 s, a rank cannot rule out that [others took the result](agree-split-by-an-outage.md), and leaves.
