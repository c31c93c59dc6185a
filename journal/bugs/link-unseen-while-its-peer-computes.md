# A link with no way round was found only once a computing rank entered the call

Cases: `size_limited_link_unseen_while_root_computes`, `cut_link_unseen_without_descriptors`, `halo_cut_link_found_late`.

**Found by** a model that wrote none of the code, testing the ten seconds.

**How it showed.** A firewall parted four hosts for TCP, or for large packets, while a rank waited for one that computed. The error came after 29.6 s, and among 512 nodes after 64 s.
Commit 831c106 gave it in 8 s. The promise had been narrowed to match.

**Cause.** [Detours](../detours.md) replaced the probes and soundings by a check of the node alone, which any one neighbour satisfies. Nothing looked at a link without data.

**Fix.** A node [tests the links of its stalled waits](../../docs/design/detours.md#a-link-that-carries-no-data-yet) by the trials that detours already use. The promise has its old words again.

| Option | Outcome |
|---|---|
| Soundings again: padded frames by the channels | Not built. Each pair of ranks needs its own, which [filled slow links](soundings-filled-slow-links.md), and their connections stay |
| Trials, shared by a node's processes | Kept. They test both ways, need no engine at the far end, and leave nothing open |
| Test every link of a collective | Only up to 9 nodes. 1,000 nodes have half a million |

Two nodes with no way round have no neighbour in common, so one of them has lost half of its links. Among many nodes that is as a rule a network in two parts, and a ring of tests crosses the gap.

**Test.** `a_receive_finds_a_link_with_no_way_round_while_its_peer_computes` and `a_collective_finds_a_link_with_no_way_round_though_both_its_ends_compute` in the simulator's damage.rs.

**Cost.** While a wait is stalled for over a second, about ten packets every 1.2 s for each tested link. Two of them are of full size. The directory has 8 more bytes for each process, shared by a node.

**Measured.** Four hosts have their error after 8.1 to 8.6 s. Seed 5500730083984, whose receive took 10.6 s with three bad links among four nodes, now passes, and fails again if the tests are switched off.

**What the first version got wrong.** Tests are repeated for as long as a wait lasts, so a small chance of failing one is too much. Each of these has a test in the channels' link_tests.rs.

| False error | Mend |
|---|---|
| A node had one link left among 64, and the agents named it after the search had begun (the history check's `lonely_link`) | Every fourth trial takes the likely paths again |
| With 48 files and a tenth of the packets lost, six trials failed by chance, or were cut short by checks | Ten must run their course, and 36 once losses or a way round have been seen |
| Round trips of 1.4 s, with losses | A connect of half a second excuses the test |

With 48 files, those losses, a cut link and a stopped peer all at once, a first search still fails at times: it did in one of the first 21 seeds.

The first version also slowed a transpose among 32 hosts into a port of 2 Mbit/s: three jobs had not ended after 240 s, where those without it took about 150.
So a test whose connect meets a queue now sends no padding, and relays are tried only after three direct trials.
