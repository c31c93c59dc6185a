# Errors and inquiries did not cross the last link that heartbeats crossed

Cases: none. It was found by attacking [the routing of errors](errors-queued-behind-others.md).

**How it showed** (simulated). A node with one link left was still heard, but no revocation reached it or left it, ever. The same held for two halves of a job with one link between them.
An inquiry, such as a spare's welcome, reached such a node only by chance.

**Cause.** A notice went only to neighbours on a ring, and heartbeats also go to gateways and suspects. An inquiry's relay was picked blindly.

**Fix.** A node that is no neighbour, and answers a ping for heartbeats, is owed the notices that the whole job carries. An inquiry's relay is a gateway if either end has one.

**Test.** `errors_reach_and_leave_a_node_whose_last_link_is_to_no_neighbour` and the next in `agent::tests::notices`, and `an_inquiry_reaches_a_node_with_one_link_left` in `agent::tests::delays`.

**Cost.** A few more pings after a silence that ends while notices live. No packet changes.
