# A node with one link left was left out

Case: node_with_one_link_is_evicted.

**How it showed.** Of 64 nodes, one kept only its link to a node that had all of its own. A shrink took 20 s and left it out.

**Cause.** Relays were tried blindly, about 11 before the deadline. And the node found its one link anew after each lapse, by pinging suspects in turn.

**Fix.** A node that most neighbours do not answer keeps to the last node that it had contact with. The two ping each other, its heartbeat names that node, and
agreements use it as their relay. A node that nobody has answered for 1.5 s finds the link by pinging all others.

**Test.** `one_of_a_hundred_nodes_stays_with_one_link_left` in `agent::tests::routes`.

**Cost.** Protocol: a ping and a heartbeat each have a new field. Such a node and its gateway exchange four more pings a second, and their answers. One that is cut off sends up to 1,000 more pings, once.

**Attacked.** A second reader broke it twice (simulated). Among 1,000 nodes the link was found too late, and among 200 a node whose other links worked one way kept to those.
The search mends both, and a ping no longer displaces a gateway that answers. A gateway that loses power did no harm. The tests are in `agent::tests::second_reader`.
Among 1,000 nodes the search had one round, so one lost packet could still cost the node its place.
It now has two at every size, and `also_if_that_link_loses_one_packet`, which was expected to fail, passes. A node that is cut off among 1,000 sends 2,000 pings in 4 s, where it sent 1,000 in 2.
