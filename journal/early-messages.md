# Bounding early messages without deadlock

**Problem.** A receiver must hold a bounded amount for messages that it has not asked for, envelopes included, and
may still want a sender's last message first. Credit gives the first and breaks the second.

Options, all weighed on paper:

| Option | Why not |
|---|---|
| Credit for data, envelopes always sent | 4,095 senders of 1,000 messages are 4 million envelopes |
| The sender streams its held envelopes and the receiver drops those that match nothing | Receiving n messages in reverse takes n²/2 envelopes: 2 billion in that test |
| The receiver asks for one receive, and declines the answer if that is gone | A declined message can be overtaken by the answer to the next ask. One ask at a time cures that, but then two alternating probes wipe each other's answers for ever |
| **The receiver asks by tag, and keeps every answer** | Chosen |

An answer is the first held message of its tag, so a receive for that tag may take it. A receive for any tag must
wait until all before it have arrived; the sender says how far that is. The cost is that a wildcard ask leaves an
envelope from each holding sender, beyond the credit.

**Holding rather than offering.** When a short message does not fit the remaining credit, its envelope alone still
would. But envelopes are so much cheaper that a flood would soon consist only of them, each costing a round trip. So
a short message waits for its credit.

**No gaps.** A short message can complete before an earlier long one with the same tag has arrived. If the sender then
died, the receiver would have seen a gap. So it completes second.

**A peer that has finalized.** The first idea was to fail receives from it as soon as that was known. That breaks the
legal program which posts a receive just in case and cancels it at the end. Only a caller that blocks gets the error.
