# A pending receive hid that a rank had finalized

No case. A second reader found it while trying to break [the fix for freed receives](finalize-left-freed-receives.md), but it is older.

**How it showed.** A rank finalized while it still listened for a message, from one rank or from any. A receive from that rank then hung.

**Cause.** One answer said both that a rank would send nothing more and that it would take nothing more. With a receive pending the second was untrue, so it said neither.

**Fix.** It now says the first alone (`Answer::OnlyListening`). That ends the waits of receives and probes, and a later send still reaches the pending receive.

**Test.** `a_pending_receive_does_not_hide_that_a_rank_has_finalized` in `crates/sim/tests/sim/messages/freed_receives.rs`.

**Cost.** Protocol: one new answer. Time not measured.

**Attacked.** A second reader found no wait that the new answer ends too early: it follows every message on the small lane, and is not given while a send is unfinished.
But it was given only by a rank that had finalized, so a pending receive still hid that a rank had *freed* the communicator. That, and the hangs beside an unmatched
send, are [mended](leftover-requests-hid-finalize.md).
