# Soundings filled a slow link, and it was called broken

Found by attacking [the faster soundings](slow-soundings.md).

**How it showed.** Every rank waited for messages from other nodes, and nobody sent any. On links of 500 kbit/s the receives failed after about 10 s, with no fault.
That was measured on 6 nodes of 16 with four receives each. In the simulator it also hit 2 nodes of 64 with one each, and 20 nodes of 4 with 100 stalled barriers.

**Cause.** The slowest pace of soundings was fixed, at 84 a second for a node of 64. With their echoes that is over 2 Mbit/s. Most of a node's processes also earned their credits at the same moment.
Once the queue overflowed, the channels' repairs kept it full.

**Fix.** The agent [watches its pings](../../crates/engine/src/agent/load.rs), and the pace falls to a fourteenth while they meet a queue. A node's processes take turns.

**Test.** `soundings_leave_room_on_a_slow_link` in [soundings.rs](../../crates/sim/tests/soundings.rs), which failed before. The 6 nodes of 16 now wait without an error (measured).

**Cost.** Two more fields in the view, and one in a report. On a link that stays full, a node's n-th process sounds only every 0.8 n seconds, so a link that also loses large packets is found later than before.

**What is left** has a test that is expected to fail. With 128 or more links from a node of 64, or towards one slow node from many, enough soundings leave before a ping has met the queue (measured too).
Slowing a process down by its own echoes was tried, and did not help: by the time that one is slow, its soundings have left. A mend would have one process sound for its whole node.
