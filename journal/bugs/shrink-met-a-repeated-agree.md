# A queued shrink met the repeat of the agree before it

Found by the simulator's seed 4000860007054.

**How it showed.** Every rank had started an agree and then a shrink, and repeated whatever had no quorum. All got a mismatch.

**Cause.** One rank was between tries when the network came back, so the agree failed for all. That rank's shrink had failed with its agree, and it made both again.
The others had been paused, so their shrinks were still queued, and went ahead of their repeats.

**Fix.** When an agreement fails for all, so do the calls behind it, as they do when it times out. A shrink that a program made in place of a repeat stands.

**Test.** `overlapping_votes_under_faults_end_in_no_mismatch`, in `crates/sim/tests/sim/failures/soak.rs`.

**Cost.** None is known.
