# A node with one link left was left out

Case: node_with_one_link_is_evicted.

**How it showed.** Of 64 nodes, one kept only its link to a node that had all of its own. A shrink took 20 s and left it out.

**Cause.** Relays were tried blindly, about 11 before the deadline. And the node found its one link anew after each lapse, by pinging suspects in turn.

**Fix.** A node that most neighbours do not answer keeps to the last node that it had contact with. The two ping each other, its heartbeat names that node, and
agreements use it as their relay. The link must still be found once, by the pings to suspects. Above about 200 nodes that can take longer than a silence, which stays a limit.

**Test.** `one_of_a_hundred_nodes_stays_with_one_link_left` in `agent::tests::routes`.

**Cost.** Protocol: a ping and a heartbeat each have a new field. Such a node and its gateway exchange four more pings a second, and their answers.
