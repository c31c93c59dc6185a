# Notices that push each other out of a full view are announced again and again

Open. No case: seeds 5000330013723, 5000420012563 and 5000777000111 of [the simulator](../simulator.md) found it, with small tables.

**How it showed.** A node passed the budget for control packets. No error was late or wrong.

**Cause.** A rank takes a notice that has made way in the view for one that was dropped, and announces it anew if somebody may need it. That pushes out another.
It feeds itself with the usual tables too. Beside a paused rank, each of 6 nodes sends 30 packets a second after 4,000 revocations, and 155 after 4,200, with no sign of an end. Among 8 nodes it is 216 (simulated).

**Test.** [renewals.rs](../../crates/sim/tests/renewals.rs), which is expected to fail. It needs no fault by chance, and no small tables.

**Not mended.** Two ways were weighed, and neither was built. If the agent refused an early renewal, the notice would stay in its rank's report, and hold up new errors behind it.
If it showed the notice again without passing it on, a member that had missed a revocation might never hear of it. The view should say which notices are still held, and show one again to a rank that waits in its group.
