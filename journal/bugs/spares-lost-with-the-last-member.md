# Spares never joined if the last member died just after its rebuild

Case: `spare_lost_with_the_last_member`, which seed 19007 of the audit met now and then.

**How it showed.** The only member that was left got success from `MPIX_Comm_rebuild`, and was killed at once. Its spares stayed in `MPI_Init`, and the job ended with 137.

**Cause.** A spare learns of its group only from a member's welcome, and the rebuild returned before that had left.

**Fix.** A rebuild [returns](../../crates/engine/src/engine/recovery/spares.rs) once each of its spares has joined, has failed or is silent, or after 7.2 s. One spare would not do, since it may
share the member's node. A spare that is silent for that long is lost to the group's first collective in any case.

**Test.** [rebuilt_groups.rs](../../crates/sim/tests/sim/recovery/rebuilt_groups.rs).

**Cost.** A rebuild that takes spares now includes the wait for them, which its group's first collective used to have. No packet changes.

**Attacked.** By reading, the wait cannot hang or give members different results: it has its own deadline, and begins after the decision. It follows at most 20 s of waiting for a mute node or a lapse.
The welcome that it waits for [did not reach a spare with one link left](errors-missed-the-last-link.md), and the new group's agreements would have waited for that spare.

**Attacked again.** A silent member can come before the mute node, so the decision can take 27.2 s and the rebuild 34.4. With a late member in place of those two faults, it took 34.2 s (simulated).
The wait now ends 25 s after the call, but lasts for at least 2.3 s. The test is `the_wait_for_a_spare_does_not_take_a_slow_rebuild_past_30_seconds`.
The cost is that a rebuild which has taken over 18 s gives a paused spare less time to join.

**And again.** Those 25 s ran from the rebuild's entry, which is later than the call if it has been put off, or has waited behind a nonblocking agreement. Behind one that took 7 s, the rebuild took 32 s (simulated, with a late member).
They now run from the call (`nor_one_that_has_waited_for_its_turn`, which failed before). The shortest wait was tried too: a spare that paused for 2 s had joined before the rebuild returned in all of 60 runs (simulated).

**Read again.** The earlier start can only shorten the wait, and never below 2.3 s. The suite's tests of spares, and the forecast's four recoveries, pass with real processes (measured, once).
