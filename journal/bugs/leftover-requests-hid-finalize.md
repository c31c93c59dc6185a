# A request that nothing matched hid that a rank had left

Case: `unmatched_send_hides_finalize`.

**How it showed.** A rank finalized, or freed a communicator, with a send or a receive that nothing matched. A receive from it, or a send to it, then hung.

**Cause.** It could not say that it had departed, since the waiter might still match that request, and it does not know what the waiter waits for.

**Fix.** It says that it is at rest, and how many frames the two have exchanged (`group/stalemate.rs`). While the waiter's own counts are the same, nothing is on its way and
nothing that waits can match, so a wait fails. A later request that can match sends a frame, and so is served as before. This replaces the question and the answer with which
a finalizing rank gave up its freed receives.

**Test.** `no_leftover_request_hides_that_a_rank_has_left` in `crates/sim/tests/sim/messages/freed_receives.rs` has long, held and wildcard requests at both ends. The next test matches them late. Both failed before the fix.

**Cost.** A send that fails in this way closes the communicator, and stops all traffic between the two, since no message may follow a lost one. Protocol: one answer in place of two. Time not measured.

**Attacked.** A rank freed a communicator with a receive left over, and could still act on it: by a matched probe, persistent or partitioned requests, a buffered send, an exchange in place, or 20,000 held sends.
The other waited for seconds, by rank and for any source, within a node and across two. None of the 42 runs had an error or wrong data (measured).
