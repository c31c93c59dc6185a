# A sender's pause put off the error of a link that damages its frames

All figures are simulated.

**How it showed.** In seed 2000000032318 a rank is paused for 4.7 s, and from the same instant all its frames are damaged. Its peer had the error after 12.2 s.
The seed had been [put down to the oracle](failing-seeds.md), on the ground that a paused process sends nothing. But a frame was on the wire, and was damaged 33 us into the pause.

**Cause.** Only the sender calls a channel broken, after 7.5 s [of its own running time](../../docs/design/channels.md). A pause of under 7 s is no error by itself, so the two added up.

**Fix.** A pause counts if the damage outlasts it: a frame from before it still waits 1.8 s after the waking, a connection has ended in damage, and three have failed since the waking.
A pause of over 8 s never counts, since the whole job was then suspended. The simulator's model of channels has the same rule, and the seed's error now comes after 8.5 s.

Testing that showed a false alarm with no pause at all. After damage, only the peer's acknowledgement shows that a repair has worked, and that waited a second for a frame to ride on.
Damage of 6.7 s was so reported in 260 runs of 600, although the frame had arrived. The sender now asks for the acknowledgement, and none is.

**Test.** In [alarms.rs](../../crates/transport/src/channel/tests/alarms.rs), the real channels report after 7.6 to 8.9 s in 3,600 runs with pauses of 2 to 6.8 s.
Two more tests hold that damage which ends in time is repaired, also after a minute's suspension, and that a pause before the damage takes no time from its repair.
`damage_is_an_error_in_time_though_its_sender_pauses` in [faults.rs](../../crates/sim/tests/faults.rs) has the seed, and was expected to fail.

**Cost.** Damage that spans a pause and lasts 7.5 s by the clock is now an error, although the sender has had as little as 1.8 s for repairs. The 10 seconds come first.
A frame that is sent just after the waking, before the channels have been swept, passes for one from before the pause. If it is damaged for 1.8 s, that can be an error too. A repair after damage has two more short packets.

## What is left

A sender that wakes over 8 s after the damage began reports it 2 s later, and so too late. `nor_does_one_that_lasts_until_the_report_is_due` shows that, and is expected to fail.
While the sender is paused nothing crosses the link. So both ends see just what they would if the damage had ended as the pause began, and that run should have no error.

If nothing is on the wire as the pause begins, the first frame is damaged at the waking, and the 7.5 s count from there.
