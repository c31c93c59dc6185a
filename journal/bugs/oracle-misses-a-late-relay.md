# The simulator's oracle missed a relay that came late

Found by the soak, with seed 5500930068489. All figures are simulated.

**How it showed.** An error came "11.4 s after it was due".

**Cause** (traced). A link drops large packets from 7.8 s on, and the only third node is cut off until 9.3 s. The transpose then moves by way of that node. At 12.2 s the relay is cut off again and the peer loses power.
The error comes 7.2 s later, which keeps the promise. But `last_way_round` counts only relays that are there from the fault's start, so the oracle took the link to have had none.

**Fix.** The promise covers a link that "no route avoids". The wiretap now notes each frame that reaches its receiver intact by way of a relay, and a broken link dooms a call only from the last such frame between its two nodes.
That takes evidence from the wire, so nothing changes where no frame has gone round. A call that all have entered must still end within 10 s of the last fault, however many frames go round.

**Test.** `an_error_is_in_time_though_a_relay_comes_and_goes` has the seed, and failed before. `only_a_frame_that_has_gone_round_the_same_link_meanwhile_puts_off_its_error` holds what must not be excused.

**Cost.** None. The library is unchanged.
