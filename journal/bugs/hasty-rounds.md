# A loop of recovery gave up on a broken link after 4 seconds, and not 48

**How it showed.** In the simulator's seed 5000990037520, at 5dcdeba. A link was cut one way. Five rebuilds followed each other within 3.7 s, and the fifth failed on every member, though [the link has 48 s to come back](long-outage.md).

**Cause.** A round counts if some member has seen a broken link close a group, and some member has not seen the outage end. But a member waited before its next round only if both were true of itself.
Here one member's groups were closed, and another's frames were stuck. So every round counted, and nobody waited.

**Fix.** A member that has seen a broken link close a group waits, whatever else it has seen (`engine/src/comm/futility.rs`). Every round that counts has such a member.

**Test.** The seed is in [lasting_broken_link.rs](../../crates/sim/tests/sim/recovery/lasting_broken_link.rs), and failed before.

**Cost.** If a second outage closes a group within 8 to 20 s of the last round, the next shrink or rebuild now waits for the rest of that time too. It still does not wait if a member is lost.

**Attacked.** Somebody who did not write it attacked the last mend, d595809, in 1,750 staged runs. Nothing broke, and the longest call took 23.2 s (simulated).
