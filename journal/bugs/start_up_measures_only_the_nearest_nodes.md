# Start-up measured only the nodes next to rank 0

Cases: `start_up_measures_only_the_nearest_nodes`.

**Found by** a model that wrote none of the code.

**How it showed.** Three of six hosts shared a rack, and the others were 25 ms away. With the rack numbered first, a transpose beside steps took 0.9 s, and otherwise 0.2.
Real machines with eight nodes each planned for loopback.

**Cause.** Process 0 timed nodes 1 and 2, wherever they were.

**Fix.** It [surveys the job](../whole-network.md), measures with the farthest host, and divides a port among the nodes behind it.

**Tests.** `the_page_shows_the_hop_to_the_farthest_node_and_not_to_the_next` in [report.rs](../../tests/suite/diagnosis/report.rs), and [test_start_up.py](../../tests/network/test_start_up.py).

**Cost.** Process 0 opens connections to as many as seven hosts. A job whose far hosts went unmeasured now spends the time to measure them: about 0.5 s on real machines.
