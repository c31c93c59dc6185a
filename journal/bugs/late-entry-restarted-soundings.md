# A late rank that entered the call started the ten seconds afresh

No case: seed 2000310001159 of the simulator found it. All figures are simulated.

**How it showed.** All that a rank sent was damaged. The others waited for it in a collective, which it entered 5 s after them. They had their error after 11 s.

**Cause.** Only the late rank knew that its soundings were stuck. That closes a group only if a wait has long been stalled in it, and the rank counted that time only
while it was late or stalled itself. A call that it has just entered is neither, and nor is one that it has got through.

**Fix.** The time runs for as long as any member asks about a stalled collective.

**Test.** `a_late_rank_that_enters_the_call_does_not_put_the_error_off`, in `crates/sim/tests/sim/soundings.rs`.

**Cost.** An inquiry outlives its call by some seconds. A link that is found broken in that time closes the group too. No packet is added.

**Attacked** (simulated). One rank waited in a barrier on 16 and on 40 nodes. All the others entered 1 to 10 s later, together or in turn, and the frames of one were damaged,
near the first or far from it. In all 216 runs the error came within 8.8 s.
