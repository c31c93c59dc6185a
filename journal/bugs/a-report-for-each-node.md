# One lost host gave a report for each node

**Found by** a model that wrote none of the code, on 1,024 nodes, where it counted 814.

**How it showed.** Again here with 250 nodes on one core, of which 96 and 106 reported.

**Cause.** After a silence, a node gave the arbiter 0.25 s, and reported for itself after 0.9, whatever the job's size. The arbiter and the reporter each deal with every node. Those that waited asked 20 times a second, and looked for the answer 500 times.

**Fix.** The limits grow with the job, to six times from 81 nodes on. The hearing waits only for nodes that are heard, so no limit is reached in an ordinary ending. A node that is told that another has the floor stops asking, and its own limit waits.

**What failed.** That last part alone left 26 to 90 reports of 250, since few nodes had their answer in time.

**What is left.** With the first two parts, 130 nodes on one core gave one report in two runs, where the last release gave 5. But 170, whose heartbeats alone fill the core, still gave 56. That was not run again with all three, and nothing was run on 1,024 nodes.

**Test.** `a_silent_node_among_many_is_reported_once_though_those_that_all_ask_are_slow`. Its faults gave 16, 5 and 12 reports before, and one in each of three runs now.

**Cost.** If the arbiter fails too, just as the error comes, a large job ends 1.25 s later. If the reporter does, or several arbiters, it is up to 2.5 s, and so may be over 10 s after the first fault. Jobs of up to 16 nodes keep their limits, and no call returns its error later.
