# A search missed the few nodes between two racks

Found by a model that wrote none of the code, testing large jobs.

**How it showed.** Racks of 31 and 31 nodes lost each other, and 2 nodes still reached both. The job ended with a broken link in 5 runs of 5.

**Cause.** A search has time for about 25 nodes. A process's other searches did not take up what one had found. And with few files, each trial ended the one before it.

**Fix.** A node [sweeps](../../crates/transport/src/channel/detours/sweeps.rs) all others, and every search at both ends tries the relay that it finds. A search no longer ends a trial of the same tick.

**Test.** In [detours.rs](../../crates/transport/src/channel/tests/detours.rs), `a_lone_channel_finds_the_only_node_between_two_racks` and the next fail without sweeps. The two after those were not seen to fail.
The old false alarm at a port with no queue at all no longer shows in 64 seeds. Why was not traced.

**Cost.** A node whose link has no way round makes up to two more trials with every other, if it also fails to reach some third node.

**What stays open.** A node that reaches nearly all others does not sweep: to it, a small rack that is cut off looks like a swamped port, which hundreds of relays would swamp further.
It relies on the other end, which sweeps only while it waits or sends. With 1,024 files, a lone process sweeps about 170 nodes in time.
At loads of 130 to 310, the first case still failed in 3 runs of 18. One failure was traced, on crowded cores: both ends had found the relays, and those got a core only about once a second.
On one crowded core, 8e622f71 failed 3 runs of 3 and 1f84aeeb 3 of 3, so that is no regression.
