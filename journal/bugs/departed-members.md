# A member that had left could not be acknowledged

Case: `agree_never_succeeds_after_member_left`.

**How it showed.** After a rank had finalized, `MPIX_Comm_agree` failed every time and `MPIX_Comm_get_failed` was empty, so the usual loop of acknowledging and agreeing never ended.

**Cause.** An agreement counted those who had left as missing, but only the dead and the left out were put on the list that the program acknowledges.

**Fix.** A decision puts those who have left on that communicator's list, once.

**Test.** `a_member_that_has_left_can_be_acknowledged_and_counts_once_if_it_then_dies` in crates/sim/tests/sim/recovery/missed_news.rs.

**Cost.** `MPIX_Comm_get_failed` may list a process that lives on in other communicators.

**Attacked.** A second reader went through the change and ran its tests and cases again, and found nothing. No new variant was run.
