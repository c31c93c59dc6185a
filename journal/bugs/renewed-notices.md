# Notices that pushed each other out of a full view were announced again and again

No case: seeds 5000330013723, 5000420012563, 5000777000111 and 5000930000209 of [the simulator](../simulator.md) found it, with small tables. All figures are simulated.

**How it showed.** A node passed the budget for control packets. No error was late or wrong.

**Cause.** A rank took a notice that had made way in the view for one that was dropped, and announced it anew if somebody might need it. That pushed out another.
It fed itself with the usual tables too. Beside a paused rank, each of 8 nodes sent 216 packets a second after 4,200 revocations, with no sign of an end.

**Fix.** The agent shows such a notice to the rank again, and passes it on anew only when it lapses. A rank that had missed it needed those announcements, so
notices that have made way now take further turns in the view, which costs no packet. A rank repeats a revocation at most every 10 s.
Without that limit, a first version never came to rest beyond 8,192 revocations: the rank and its agent answered each other for ever.

**Test.** [full_views.rs](../../crates/sim/tests/sim/failures/full_views.rs), and `errors_that_have_made_way_take_more_turns` in the agent's tests of notices.

**Cost.** No change of format. While a node holds over 4,096 notices its view is up to twice as long, and beyond 8,192 it changes every 2 s.

**Attacked** with 1, 4,200 and 9,000 revocations, which a paused rank, a paused node or either side of a cut missed for 4 to 59 s. In 9 runs of 72, up to 4,904 were still unknown 10 s after its return.
All had 9,000, and an absence of over 30 s. Beyond two turns' worth a notice leaves the view within seconds, before the member counts as silent, and the ranks forgot such a revocation for good.
They now keep it for a notice's life while the view is full. `so_it_does_of_more_than_two_views_show` failed before. It costs 16 bytes for each revocation.

**Attacked again** with small tables, 10 to 900 revocations, and up to three pauses or cuts at random times. In 5 runs of 160, a member never learnt of 42 to 140 of them.
That life was counted from the revocation, and was over for one that had long queued for its turn in the view, or had been repeated. It now counts from the last time that it was shown.
None was lost in 259 runs, which include those. In 39 of them, all with 100 views' worth or more, some were still queued after 10 s. With the usual tables, 12 runs with up to 17,000 revocations had lost none before.
The test in `fault/revocations.rs` failed before. While a view stays full, a revocation is kept up to 30 s longer.

**Attacked a third time** (simulated), with small tables, 5 to 119 revocations by two ranks, and up to three pauses of up to 50 s. In 200 runs every member learnt of them all, and the packets died down.
