# Inquiries left too late in a large job

Cases: `idle_receives_put_error_off`, `halo_with_freed_peer_fails_late`.

**How it showed.** On 384 nodes, a barrier whose peer had freed the communicator failed after 16 s if the rank also had a receive posted from every node.
On 600 nodes, a neighbourhood collective with such a peer failed after 14.6 s.

**Cause.** Packets of inquiries left oldest first, so a collective's waited for a whole round of those about messages.
And the period of those grew by 25 ms for each node of the job, with no limit.

**Fix.** Packets with an urgent inquiry take turns with the rest. No period is longer than 4 s, which leaves time for one lost packet.

**Test.** The first two in `crates/agent/src/tests/delays.rs`. Both failed before.

**Cost.** A node that all others wait for is sent a quarter of a packet a second by each, which is 250 among 1,000 nodes. It was 40 in all.
That is calculated, and was not measured on the wire. A node still asks only 20 others a second, so a message's error is late if it waits for more than about 180 nodes.

**Attacked.** A second reader read the fix and found nothing. In simulated time a node that 1,000 wait for is sent 691 packets a second, probes and heartbeats included.
