# A search missed the last link of a node

**Found by** reading, after the history check had found [the same mistake](link-unseen-while-its-peer-computes.md) in the tests of links.

**How it showed** (simulated). A node among 100 had one link left, and the agents named it 4 s into a stall. The channel reported a broken link, though there was a way round.

**Cause.** A search tries the gateway that the agents name only in its first steps, and then goes through all other nodes.

**Fix.** A search begins again when the agents name another gateway.

**Test.** `a_search_takes_up_a_way_round_that_the_agents_name_late` in the channels' detours.rs.

**Cost.** None known.
