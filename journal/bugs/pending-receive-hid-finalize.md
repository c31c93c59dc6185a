# A pending receive hid that a rank had finalized

No case. A second reader found it while trying to break [the fix for freed receives](finalize-left-freed-receives.md), but it is older.

**How it showed.** A rank finalized while it still listened for a message, from one rank or from any. A receive from that rank then hung.

**Cause.** One answer said both that a rank would send nothing more and that it would take nothing more. With a receive pending the second was untrue, so it said neither.

**Fix.** It now says the first alone (`Answer::OnlyListening`). That ends the waits of receives and probes, and a later send still reaches the pending receive.

**Test.** `a_pending_receive_does_not_hide_that_a_rank_has_finalized` in `crates/sim/tests/draining.rs`.

**Cost.** Protocol: one new answer. Time not measured.

**What is left.** A wait still hangs if it is a send that the pending receive does not match, or if the rank that finalized has [an unmatched send](../../tests/known/unmatched_send_hides_finalize) to the waiter,
or an unfinished call that is made of messages.
