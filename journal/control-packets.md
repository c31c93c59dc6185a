# Control packets on the wire

Measured with the kernel's own network, in namespaces on one machine. Each figure is the packets a second that the busiest of 8 nodes sent in its busiest 5 s.
Every IP packet counts. In a stall, all ranks but one wait in a barrier.

    make budget BUDGET='--communicators 0,1 --conditions healthy'

| | Before the mends (6873b5f) | After |
|---|--:|--:|
| 8x1, idle | 23 | 23 |
| 8x64, idle | 23 | 23 |
| 8x1, stalled | 46 | 78 |
| 8x64, stalled | 45 | 82 |
