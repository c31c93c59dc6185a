# After a short outage, a node that came back late was left out

Found by a model that wrote none of the code, testing the simulator's failing seeds. Case: `short_outage_evicts_a_late_node`.

**How it showed.** After an outage of 4 s, a node had only 3.2 s in which to be heard.

**Cause.** An outage was noted only once it had lasted 5 s.

**Fix.** A majority that is unheard for 1.2 s, or up to 3 s in large jobs, excuses the nodes that are unheard with it. Only a silence of under 6.2 s is excused anew, so lulls that recur cannot put an eviction off for ever.

**Test.** `after_a_short_outage_a_late_node_has_a_whole_timeout_and_no_more` in [votes.rs](../../crates/agent/src/tests/votes.rs).

**Cost.** If the coordinator pauses just after a node is lost, the eviction can come up to 6.2 s later. Errors are no later.
