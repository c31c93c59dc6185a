# Suspicions about handles, codes and culprits

| Suspicion | Verdict |
|---|---|
| Element sizes, hashes of counts, a plan's mark | [Settled before](suspicions-mismatches.md), and read again |
| A stale handle passes for a live one, and an old code gives another's text | True. [Made as rare as their bits allow at small cost](stale-handles.md) |
| A gap after a cancelled send | [Fixed before](cancelled-sends.md) |
| A pair's wrong count names a node's first rank | Dismissed. The text names the two nodes and the rank that noticed, and blames no rank |
| Beyond 16 failed creations, a member is said to have "finalized or freed" the group | True, by reading. The rank and the class of the error are right. The member no longer knows which it was, so the text now adds "or never got it" |
