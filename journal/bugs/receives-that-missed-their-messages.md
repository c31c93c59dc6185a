# Three receives that missed a message that had been sent

Cases: `halo_hangs_behind_held_messages`, `wildcard_misses_own_message`. The third had only been suspected.

**How it showed.** With no fault:
1. A neighbourhood collective hung if a neighbour held earlier messages for lack of credit.
2. A receive or probe from any rank failed once all others had finalized, though its own rank had just sent it a message.
3. A receive hung behind a wildcard that had been cancelled, while over 256 senders were congested.

**Cause.**
1. An answer to an ask was decoded with the message's whole tag, but the ask was for the tag without the kind of call. So it was
   never cleared, and never made again.
2. A message to oneself waits for the next pass, and a wildcard was judged hopeless before that.
3. A message that comes out of turn waits while a receive for any tag is ahead. Only more news from its sender made it be looked at
   again, and the wildcard had not yet asked that sender.

**Fix.**
1. The answer is decoded with the part of the tag that is matched.
2. A wildcard is not hopeless while the rank has frames from itself to take in, or holders to ask.
3. Whenever a message waits so, its sender is asked for its first held message. So more news is sure to come.

**Test.** The first three of `crates/sim/tests/sim/messages/matching.rs`. Each failed before its fix.

**Cost.** None in protocol. In the third, one more ask may pass the limit on queued asks for each such sender.

**Attacked.** A second reader read the change and reran the cases, and found nothing. mpi4py's tests pass on 1, 3 and 5 ranks.
