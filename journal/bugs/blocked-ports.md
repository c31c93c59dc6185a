# Blocked ports held up the dials behind them

Case: `blocked_ports_found_late`.

**How it showed.** Among 470 nodes, a firewall dropped SYNs to a quarter of the ports of two. The last error came after 15 s.

**Cause.** A node's turnstile then admits two dials, and a blocked one held its place for 2 s. Each dial that was answered set the clocks of all that waited back to zero.

**Fix.** The turnstile notes when a dial has not opened after 0.6 s. If others are answered meanwhile, and the link has no queue, then pacing is of no help.
An answer no longer sets the waiting clocks back, and a channel that has waited 1.8 s dials regardless. If its own dials never open, that wait counts against it.

**The first fix** let a blocked dial hold the turnstile for three round trips, and longer with each miss. **Attacked** in the simulated network, it was late with three ports in four blocked (10.3 s),
and with a single one in a crowd of 1,024 dials on a link that lost a tenth of its packets (over 16 s). The present rule replaces it, and is shorter.
From 1 to 62 ports of 64, with and without losses, the last report now comes after 7.8 s (simulated). The case has its error after 7.9 s (measured).

**Test.** In [alarms.rs](../../crates/transport/src/channel/tests/alarms.rs): `blocked_ports_hold_up_no_dials_at_a_nodes_turnstile`, `nor_do_they_if_nearly_all_are_blocked` and
`nor_does_a_crowd_on_a_lossy_link_put_off_the_report_of_one`. `a_crowd_of_first_dials_may_lose_a_tenth_of_its_packets` holds the other side, and raised no alarm in 512,000 dials (simulated).

**Cost.** A dial that has waited in a crowd has as little as 5.1 s to open, not 7.5. On a link that loses dials and shows no queue, all who have waited 1.8 s dial within 0.6 s of each other.
That has not been tried on hundreds of real machines. Behind blocked ports, a dial to an open one can wait 2.4 s.

**Attacked** again, for a storm of dials: 7,168 new channels among 8 nodes of 16, with turnstiles as narrow as among 512 (simulated). With 2 to 20% of packets lost there was no alarm.
The dials peaked in the third second, at 1,900 to 4,900, where a link with no losses has 4,400, and then died down. With 30% lost, some links were reported.
The model drops no SYN for lack of room, so it cannot show a storm that causes its own losses. Each process's turnstile still bounds that, at 1,024 callers.

**What is left.** On a link that also has a queue, a dial that fails may have been dropped for lack of room, and letting the crowd through would drop more. So there the turnstile still slows down, and some reports are late.
That has a test that is expected to fail.

**Tried, and not kept:** letting the crowd through behind a queue too. With 3 to 31 of 63 ports blocked, the last report then came after 8.2 to 9.2 s, and not after 12.4 to 23.6, and no other test of the channels failed (simulated).
But on a link that is really full some dials always fail while others are answered, so that would end the pacing just where it is needed. The model has no port that a node's processes share, and cannot show that harm.
Only hundreds of nodes make a turnstile so narrow, and it was not tried on those. No gentler pace can do: a port must be dialled within 2.5 s to be reported within 10, however many wait.
