# Soundings filled a slow link, and it was called broken

Found by attacking [the faster soundings](slow-soundings.md).

**How it showed.** Every rank waited for messages from other nodes, and nobody sent any. On links of 500 kbit/s the receives failed after about 10 s, with no fault.
That was measured on 6 nodes of 16 with four receives each. In the simulator it also hit 2 nodes of 64 with one each, and 20 nodes of 4 with 100 stalled barriers.

**Cause.** The slowest pace of soundings was fixed, at 84 a second for a node of 64. With their echoes that is over 2 Mbit/s. Most of a node's processes also earned their credits at the same moment.
Once the queue overflowed, the channels' repairs kept it full.

**Fix.** The agent watches its pings, and the pace falls to a fourteenth while they meet a queue. A node's processes take turns.

**Test.** `soundings_leave_room_on_a_slow_link` in soundings.rs, which failed before. The 6 nodes of 16 now wait without an error (measured).

**Cost.** Two more fields in the view, and one in a report. On a link that stays full, a node's n-th process sounds only every 0.8 n seconds, so a link that also loses large packets is found later than before.

**What was left.** With 128 or more links from a node of 64, or towards one slow node from many, enough soundings leave before a ping has met the queue (measured too).
Slowing a process down by its own echoes was tried, and did not help: by the time that one is slow, its soundings have left.

**Attacked.** On 8 nodes of 64 with six receives each, that false alarm came after 8.5 s, whether all links were slow or one (measured). Now a node whose pings meet a queue of 0.4 s says so in its heartbeat.
Until 7.5 s after, nobody sounds to or from it, and a stuck sounding there closes nothing. No credits are kept meanwhile: in a first try they all left at once afterwards, and filled the link again.
`the_soundings_of_384_links_leave_room_on_a_slow_link` failed before, and passes. With all links slow, the real job now waits for 35 s without an error. So do 4 nodes of 64 with two receives each and one slow link,
which had one after 10.2 s (each measured once).

**Still open:** the 8 nodes with one slow link had an error after 10 to 13 s, in four runs of four. In the one that was looked into, all 64 ranks of a node had it at once, as they do when probes are lost. The slow node had made 944 dials,
and in others its queues dropped over 1,000 packets a second. So the next thing to try is that a channel which holds only soundings does not hurry its repairs on a swamped link. Its test is expected to fail.

That costs a bit in each heartbeat, and a field in the view. Behind so deep a queue, a link that loses only large packets is no longer found before data crosses it, even by a node's first rank.
Asking for lost pings as well as a queue would have spared that. It was tried, and left a false alarm in four simulated runs of six. Probes are not excused, since a cut link behind a queue would then be late.

The attack also found that pings to nodes which had yet to start counted as lost. So soundings kept to their slowest pace in a job's first seconds. Now the count begins when all nodes have been heard
(`a_node_that_starts_late_slows_no_soundings_down`). The pacing's own cost is not mended: behind a queue of 0.1 s, the last rank of a node of 64 has its error after 13.4 s (simulated, with a test that is expected to fail).

**Attacked again.** UDP kept a queue of 0.7 to 0.9 s before one of three nodes for the whole run, and its link to another lost large packets, either way, from before or after the queue began.
A rank waited for one that sent after 20 s. In six runs of six the error came within 8.6 s of the send, and none hung (measured).

**It has stopped showing.** The 8 nodes with one slow link passed once, and then five times of five on four crowded cores (measured). Which change did that was not traced, and a shortage of cores may itself spread the first soundings out. So it stays a known issue.
[The simulated node that 127 others swamp](swamped-node.md) still fails.
