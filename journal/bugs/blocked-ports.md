# Blocked ports held up the dials behind them

Case: `blocked_ports_found_late`.

**How it showed.** Among 470 nodes, a firewall dropped SYNs to a quarter of the ports of two. The last error came after 15 s.

**Cause.** A node's turnstile then admits two dials, and a blocked one held its place for 2 s. Each dial that was answered set the clocks of all that waited back to zero.

**Fix.** On a link with no queue, dials that do not open hold the turnstile for three round trips, or 25 ms. That grows with each miss, in case the link has just become full.
And if a channel's own dials never open, up to 2.4 s of its wait count against it.

**Test.** `blocked_ports_hold_up_no_dials_at_a_nodes_turnstile` in [alarms.rs](../../crates/transport/src/channel/tests/alarms.rs), which fails without the fix.
`a_crowd_of_first_dials_may_lose_a_tenth_of_its_packets` holds the other side, and raised no alarm in 200,000 dials (simulated).

**Cost.** A dial that has waited in a crowd has 5.1 s to open, not 7.5, and gets spares sooner to make up for it. On a link that is cut, or has just become full, a node makes up to 30 more dials
to each other node in the first 3 s.

**What is left.** With most ports blocked, or with a queue on the link, the turnstile slows down as before, and some reports take over 10 s. Counting more of the wait would raise false alarms on lossy links.
That has a test that is expected to fail.
