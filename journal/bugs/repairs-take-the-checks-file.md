# With few files, a shrink kept a node that was cut off

**How it showed.** No TCP reaches one node of five, and each rank may open 48 files. In 3 jobs of 9 the first shrink kept that node.

**Cause** (traced). One process there had 13 stuck connections and a standby, which is all that it may have. So it had no file for the node's [check](../../crates/transport/src/channel/reach.rs).
A check that cannot begin forgets those that have failed, so that a shortage evicts nobody. It did that every 0.8 s, and the node never fell silent. Any limit on files allows this, given enough peers.

**Fix.** One check may borrow the file of a pending accept. Those are free on a node that no caller reaches, and the budget stays the same. Under 32 files there is none to lend.
A place of its own would have made every table smaller. To take a standby's place would have starved the repairs of a link with long round trips. Neither was built.

**Tests.** `it_stays_cut_off_though_its_repairs_take_all_their_files` in [reach.rs](../../crates/transport/src/channel/tests/reach.rs) failed before. It needs a table that is exactly full: with more peers, connections take turns and leave room.
[The real job](../../tests/trials/shrink_leaves_out_a_cut_off_node_with_few_files) is a trial.
