# Notices that pushed each other out of a full view were announced again and again

No case: seeds 5000330013723, 5000420012563, 5000777000111 and 5000930000209 of [the simulator](../simulator.md) found it, with small tables. All figures are simulated.

**How it showed.** A node passed the budget for control packets. No error was late or wrong.

**Cause.** A rank took a notice that had made way in the view for one that was dropped, and announced it anew if somebody might need it. That pushed out another.
It fed itself with the usual tables too. Beside a paused rank, each of 8 nodes sent 216 packets a second after 4,200 revocations, with no sign of an end.

**Fix.** The agent shows such a notice to the rank again, and passes it on anew only when it lapses. A rank that had missed it needed those announcements, so
notices that have made way now take further turns in the view, which costs no packet. A rank repeats a revocation at most every 10 s.
Without that limit, a first version never came to rest beyond 8,192 revocations: the rank and its agent answered each other for ever.

**Test.** [renewals.rs](../../crates/sim/tests/renewals.rs), and `errors_that_have_made_way_take_more_turns` in the agent's tests of notices.

**Cost.** No change of format. While a node holds over 4,096 notices its view is up to twice as long, and beyond 8,192 it changes every 2 s.
