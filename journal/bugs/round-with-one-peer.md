# `MPI_Init` panicked on two nodes that others may join

**How it showed.** One run in five of a test with `--join-dir` ended with "attempt to divide by zero", on a busy machine.

**Cause.** Start-up times a round to seven nodes if the job has over 20, hops are long and ranks have their own cores. It counted the vacant places too, so the round had one peer, and it divides by the peers beyond the first.

**Fix.** Only nodes that have processes count.

**Test.** `two_distant_nodes_that_others_may_join_can_start` in [keepers.rs](../../tests/suite/recovery/keepers.rs), whose job panics every time without the fix.
