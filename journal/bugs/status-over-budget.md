# A live `shoal status` took a stalled job past its budget of packets

Case: `status_passes_packet_budget`.

**How it showed.** On 8 nodes with a stalled barrier, each node sent 79 packets a second, and 219 while the live view looked. The budget is 200.

**Cause.** The view's trains of pings came to 125 packets a second, whatever else a node was sending.

**Fix.** A node that has probed a link in the last 6 s leaves out [its longest trains](../../crates/transport/src/control/ping.rs). The same job now sends 141 (measured).

**Test.** `a_node_that_probes_sends_under_50_packets_of_pings_a_second` there, and `make budget`.

**Cost.** While a node has a stalled call, any link of over 3 Gbit/s looks like the fastest to it, and so may one whose shaper lets 68 KB through at once.
Larger jobs pass the budget without the view: a stalled barrier on 32 nodes sent 267 packets a second (measured once, on a busy machine).

**Attacked.** Only by reading, which found nothing.
