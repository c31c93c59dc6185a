# Numbers that are cut short, or wrap

[Five bits of an exchange's number](exchanges-had-no-number.md) gave a wrong answer, so the code was read for more of the kind. This is what a wrong success would take. Only the last row was staged.

| What | Bits | What a collision needs |
|---|---|---|
| A collective's number in its signature | 40 | Two members that are so many calls apart. No plan ends before all have begun it |
| The same in a shared counter | 32 | A counter that rests for exactly 2^32 calls, and is then read between the stores of its signature and its value |
| An exchange's number | 28 | So many collectives under way at once. Empty blocks are sent too, so no exchange is skipped |
| A step's tag | 8 | Nothing is cut: it names a strand, and the frame has the whole signature |
| A group's name | 64 | Two hashes that meet. Within one call: 2^38 musters of one root, since a colour has only 32 bits |
| The attempt in that name | 8 | It stops at 255, and the root's count still tells the groups apart |
| The tag of a `_from_group` call's letters | 60 | Two hashes that meet, and then the 64-bit digests in the letters too |
| Counts, grids, graphs and members | 64 | Two hashes that meet |
| Messages, requests, errands, a loan's epoch, a ring's stamp, agreements | 64 | They never wrap |
| A partitioned message's channel | 60 | So many made by one process. A persistent collective has a group of its own |
| A frame's number | 32 | It wraps, and is compared only with the next that is due, or within a channel's window |
| A lock's ticket | 42 and 22 | It holds milliseconds and a rank, and decides only who goes first |
| A handle's generation | 9 | A program that uses a handle after it has freed it |
| The digest of a ledger, a petition or an answer | 32 | It would put off news, and carries no result |
| The digest of an agreement's decision | 32 | A node that holds one proposal while another is chosen, with the same checksum |

For the last, flags were searched for so that the checksums met. A proposer was cut off with its own proposal, the others decided without it, and the cut healed (simulated).
Its ranks were never shown that proposal as the decision, so nothing was changed. A node that is not left out accepts the chosen proposal before it is announced.

The reading did find [two calls that shared a tag](muster-took-any-report.md).
