# Freeing a communicator whose agree had no quorum failed every rank

Found by a model that wrote none of the code, testing outages. It is open.

**How it showed.** In an outage of 15 s, all four ranks got `MPIX_ERR_NO_QUORUM` from an agree on a duplicate. They freed that, and shrank the world.
Each then left the job, saying that the agree had succeeded for others, which was untrue. The release 8e622f71 does so too.

**Cause.** A shrink of another communicator [shows whether all have abandoned an agree](repeats-after-an-outage.md). It is not asked if the agree's own communicator has been freed, or if a shrink of that has been tried.

**Tried, and undone** (d3fca183). The shrink was asked about every agree that was abandoned, and after a free the rank waited up to 8 s for that answer. All four of the finder's jobs then went on (measured).
But that [gave a wrong answer](rank_that_missed_a_freed_agree_votes_on.md), which is worse than this error.

**Left to try.** The same wait, with the rank withdrawing at any call that communicates, other than a shrink or a rebuild.

**Test.** `so_it_does_if_the_agrees_communicator_is_freed_first` and the next, in `crates/sim/tests/sim/recovery/outages.rs`, are expected to fail.
