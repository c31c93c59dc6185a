# Spares that left at the same instant crowded each other out

No case. An attack on [the rules for full links](full-links.md) found it, in the channels' simulated network.

**How it showed.** Sixty nodes sent to one, through a port of 3 to 12 Mbit/s whose queue held 3 to 15 ms. With no fault, a link was called broken in 48 runs of 48.

**Cause.** Such a queue is too short to excuse a stall that other nodes cause, so a starved flow depends on its spares. Those were all dialled in the sweep, at multiples of 200 ms.
Their first large packets reached the queue together, and nearly all were dropped every time. A node's processes always share those instants, and so do nodes that share a machine.

**Fix.** A spare leaves at a random time between its sweep and the next. None of those runs now has an error, nor any of 24 with 200 nodes.
It also keeps dials out of step with the agents' bursts, which the simulator's model of TCP had already taken for granted.

Moving the sweeps themselves by up to 32 ms was tried first, and left 9 errors in the 24 runs with 200 nodes.

**Test.** `nor_are_those_that_other_nodes_starve_behind_a_queue_of_a_few_packets` in [full_links.rs](../../crates/transport/src/channel/tests/full_links.rs).

**Cost.** A stuck flow is replaced 100 ms later on average, and each spare wakes its process once more.

**With real TCP,** 39 nodes of 2 into such a port raised no alarm, with the fix or without it. Most runs took 37 to 53 s. Three of 18 took over a minute. In the one that we traced, the link was idle
and the kernel's BBR held one flow to 16 kbit/s.

**What is left.** At a port that cannot queue even one packet, half of the runs still have a false alarm (simulated). Asking the peer's node for room after every stall of 3.4 s left 5 runs of 12, so it was not kept.
That has a test that is expected to fail.
