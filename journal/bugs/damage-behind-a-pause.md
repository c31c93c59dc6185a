# A sender's pause puts off the error of a link that damages its frames

**Open for a lone link.** Where the sender's whole node passes no data, [its agent now counts the pause](../stalled-machines.md), and the test in soak.rs passes. A mend in the channels was made and undone. All figures are simulated.

**How it showed.** In seed 2000000032318 a rank is paused for 4.7 s, and from the same instant all its frames are damaged. Its peer had the error after 12.2 s.
The seed had been [put down to the oracle](failing-seeds.md), on the ground that a paused process sends nothing. But a frame was on the wire, and was damaged 33 us into the pause.

**Cause.** Only the sender calls a channel broken, after 7.5 s [of its own running time](../../docs/design/channels.md). A pause of under 7 s is no error by itself, so the two add up.

**Tried** (11c6223). A pause of up to 8 s counted if a frame from before it still waited 1.8 s after the waking, a connection had ended in damage, and three had failed since the waking.
The seed's error then came after 8.5 s.

Testing that showed a false alarm with no pause at all. After damage, only the peer's acknowledgement shows that a repair has worked, and that waited a second for a frame to ride on.
Damage of 6.7 s was so reported in 260 runs of 600, although the frame had arrived. The sender now asks for the acknowledgement, and none is. That part stays. It costs two short packets for each repair.

**Attacked.** A second reader found three ways in which that rule made an error of damage that should have been repaired:

- A frame that was sent after the waking, but before the sweep, passed for one from before the pause.
- Any older frame had the pause counted against damage that began after it, even one that had arrived and lacked only its acknowledgement. So a suspension of the whole job and then 2 s of damage was an error.
- On a slow link with some damage and some resets, three failures in 1.8 s are chance.

A narrower rule was tried too. It read the clock at each send, and counted no pause once the channel had been seen without damage 0.4 s after it.
These are runs of the real channels, on two nodes with round trips of 0 to 0.6 s. The pauses are of 2 to 8 s, half of them of both ends.

| Runs with a false alarm | Runs | Before | The rule | The narrower rule | Undone |
|---|--:|--:|--:|--:|--:|
| A pause, and within 3 s of its end all is damaged for 2 to 4 s | 4,500 | 7 | 1,239 | 349 | 7 |
| A pause, with 2 to 10% of packets damaged, and in some runs a reset about every second | 7,000 | 3 | 56 | 16 | 3 |
| The same with 1% damaged, such resets, and round trips of 0.6 s | 1,000 | 339 | 349 | 338 | 338 |
| Both ends run for 20 ms between waits of up to 1.5 to 3 s, with 2 to 10% damaged, and in some runs resets | 7,000 | 175 | 218 | 194 | 184 |
| All is damaged for 0.3 s, and then comes a pause | 2,000 | 0 | 0 | 0 | 0 |
| *Runs in which lasting damage is reported after over 10 s, with the sender paused for 2 to 6.8 s* | 2,000 | 1,706 | 431 | 575 | 1,706 |

The runs of the fourth row that had an alarm before, and those that have one now, nearly all have resets. The request for an acknowledgement changes which runs they are: 36 gain an alarm and 27 lose one.
The alarms in resets [have since been traced](storms-of-resets.md).

No such rule can be right in every run. A long frame's checksum comes at its end, so if its sender is paused midway, the damage is first seen after the waking.
Both ends then see just what they would if the damage had begun at the waking, and that run is promised 7.5 s of repairs. A false error is worse than a late one, so the rule was undone.

**Test.** `damage_is_an_error_in_time_though_its_sender_pauses` in [soak.rs](../../crates/sim/tests/sim/failures/soak.rs) has the seed. Two tests of the real channels are expected to fail, in [alarms.rs](../../crates/transport/src/channel/tests/alarms.rs).
Four more there hold that damage which ends in time is repaired, whatever pause came before it. The two whose names begin with `nor_if` fail under the rule.
