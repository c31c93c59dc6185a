# The simulator's oracle misses a relay that comes late

Found by the soak, with seed 5500930068489.

**How it shows.** An error comes "11.4 s after it was due".

**Cause** (traced). A link drops large packets from 7.8 s on, and the only third node is cut off until 9.3 s. The transpose then moves by way of that node. At 12.2 s the relay is cut off again and the peer loses power.
The error comes 7.2 s later, which keeps the promise. But `last_way_round` counts only relays that are there from the fault's start, so the oracle takes the link to have had none.

**Why it stays.** The oracle needs a third state, in which an error is excused and not due. That loosens it, so it needs a soak with planted bugs and a second reader. Neither has been done.

**Test.** That seed failed until batches and credit by need changed its frames, and so its random delays. Any other would be lost likewise.
So `nor_is_it_if_the_relay_came_late`, in [detours.rs](../../crates/sim/src/faults/detours.rs), gives the oracle that history written out, and expects the same complaint of 11.4 s. Without the relay's first outage the oracle accepts it.

**An attempt that was undone.** The oracle counted from the last frame that went round the link. An independent reader found that looser: any relayed frame put off the deadline, so a second fault could hide a late error.
