# Rebuilds waited over 30 s for each other's spares

No case showed it. Seeds 4000000002825 and 4000001049899 of the simulator did, while the fixes around it were being made.

**How it showed.** Several rebuilds wanted the same spares, and one ended 30.2 s after its last entry. In the second seed it was 40.1 s.

**Cause.** A repeat of a request went by a relay, and came after the release. It reserved the spares again for 15 s. That happened twice.
In the second seed a rebuild had passed over a silent node, which came back. It then waited there while it held higher spares, so rebuilds waited for each other in a circle.

**Fix.** A request carries its time, and one that is older than the last from that node is ignored. A rebuild that has to wait at a node releases what it holds beyond it.

**Test.** `a_request_for_spares_that_comes_after_its_release_holds_none` and
`a_rebuild_that_must_wait_at_a_lower_node_gives_up_the_spares_of_higher_ones` in `agent::tests::races`.

**Cost.** Protocol: a few bytes in each request.

**Attacked.** A second reader saw that a request and its release could carry the same time, and then the later to arrive won. The release now does
(`a_request_for_spares_that_was_made_in_the_same_turn_as_its_release_holds_none`). A former proposer's late request can still hold spares for 15 s, by reading.
