# Agree, shrink and rebuild had no deadline

Case: `recovery_waits_for_ever_on_stuck_rank`.

**How it showed.** A rank was in an endless loop. A barrier failed at `SHOAL_DEADLINE`, and the agreement that followed waited for good.

**Cause.** The roll call waits for every live member, and nothing counted for how long.

**Fix.** The late rank's engine counts, since its agent keeps asking it. It warns after a minute, and at the deadline enters the agreement as overdue.
That matches no call, so all get the same error, which names it. Its own call later gets that error too. Going on without it was the other choice,
but a shrink must leave out no rank that is running.

**Test.** `agreements_fail_at_the_deadline_and_leave_nobody_out` in crates/sim/tests/sim/recovery/missed_news.rs.

**Cost.** One more purpose in the agents' packets. Each agreement has a deadline of its own, so the documented loop gives up after three: the collective's, the vote's and the shrink's.

**Attacked.** A second reader found a false error. The only rank in an agreement died, the others computed past the deadline, and their own shrink then failed
though nobody had waited for it. A call now counts as missed only if the decision shows that somebody was waiting
(`an_agreement_whose_only_caller_has_died_fails_for_all_or_for_none`). The warning after a minute is still given there.
