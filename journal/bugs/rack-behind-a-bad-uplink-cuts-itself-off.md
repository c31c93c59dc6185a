# A node with few good links took itself for cut off

Found by a model that wrote none of the code, testing the simulator's failing seeds. Case: `rack_behind_a_bad_uplink_cuts_itself_off`.

**How it showed.** Two of 24 nodes could exchange large packets only with each other. Each was told that the other did not answer.

**Cause.** Each check went to a random node, and nothing was remembered.

**Fix.** A check goes to the last node that answered. After a failure, further checks also sweep the other nodes, nearest first. A trial that the node answers shows just one direction, so it is returned, and counts if that passes. Checks also take a node's processes in turn.

**Test.** `a_node_with_one_good_link_finds_that_before_it_is_silent_and_keeps_to_it` in [reach.rs](../../crates/transport/src/channel/tests/reach.rs).

**Cost.** A node whose checks fail makes up to 160 more connects, once. In a job of over 160 nodes, a last link that is far away is found only by chance, by its data or from its other end.
