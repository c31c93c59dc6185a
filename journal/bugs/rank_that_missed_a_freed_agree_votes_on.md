# A rank that had missed an agree's result went on voting for 8 s

Found by a model that wrote none of the code, testing [a mend for freed communicators](freeing_after_an_agree_without_quorum_fails_all.md). No release has it.

**How it showed.** An outage gave two ranks an agree's result, and the third `MPIX_ERR_NO_QUORUM`. That one freed the communicator. After the heal, a sum and another agree succeeded with its stale data, and the status was 0.

**Cause.** The mend put off that rank's withdrawal, and held none of its calls back meanwhile.

**Fix.** The mend is undone, so a rank that has heard the result leaves before its next agree. As before, it does not leave inside the free itself, but at its next check for faults. Whether a collective can pass in between was not tried.

**Test.** `it_is_out_before_another_agree_can_end`, in `crates/sim/tests/sim/recovery/outages.rs`. It was not run with the mend in place.

**Cost.** The earlier bug is open again.
