# A sender's pause puts off the error of a link that damages its frames

**Open.** All figures are simulated, with the simulator's model of channels.

**How it showed.** In seed 2000000032318 a rank is paused for 4.7 s, and from the same instant all its frames are damaged. Its peer has the error after 12.2 s.
The seed had been [put down to the oracle](failing-seeds.md), on the ground that a paused process sends nothing. But a frame was on the wire, and was damaged 33 us into the pause.

**Cause.** Only the sender calls a channel broken, after 7.5 s [of its own running time](../../docs/design/channels.md). A pause of under 7 s is no error by itself, so the two add up.
Any pause of over 2.5 s therefore passes the 10 seconds.

**Fix.** None was tried. To count the pause would make an error of one damaged frame and a pause, with no repair attempted.
A sender that wakes would need a shorter time for its repairs, which must still be long enough on a slow link.

**Test.** `damage_is_an_error_in_time_though_its_sender_pauses` in [faults.rs](../../crates/sim/tests/faults.rs) is expected to fail. It has the seed, and the same staged on two nodes, which is in time without the pause.
