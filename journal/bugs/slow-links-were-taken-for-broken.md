# Slow, full and crowded links were taken for broken, and damage was reported late

**Found by** a model that wrote none of the code, in a review of the design. Each way in which it showed already had a test that was expected to fail.

**How it showed.** Healthy jobs ended with "the link is broken": with round trips of over a second, behind queues that overflow, and beside a node that takes few packets. Damage and size limits were reported up to 20 s late.

**Causes.**

1. The 7.5 s did not stretch with the round trip, and a repair takes three.
2. Four excuses each knew one kind of full link. Losses on a link with room passed for one, and a queue that overflowed did not.
3. A tick counted a hello as unread for the whole time since the last tick, and judged before it had read the answer. So a process that waited for a core took its peer for paused.
4. An acknowledgement of frames that had arrived before the stall cleared it.
5. Repairs were limited for each process, or not at all.

**Fix.** [One rule and one budget](../calm-paths.md), which also lists the tests and the costs. The budget's own are in [budget.rs](../../crates/transport/src/channel/tests/budget.rs).
