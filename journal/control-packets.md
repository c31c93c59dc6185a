# Control packets on the wire

Measured with the kernel's own network, in namespaces on one busy machine, once each. A figure is the packets a second that the busiest node sent in its busiest 5 s.
Every IP packet counts. In a stall, all ranks but one wait in a barrier.

    make budget BUDGET='--communicators 0,1,1000 --conditions healthy'
    make budget BUDGET='--nodes 48 --ranks 1 --communicators 0,1 --conditions healthy'

| Nodes x ranks | Before the mends (6873b5f) | After |
|---|--:|--:|
| 8x1, idle | 23 | 23 |
| 8x64, idle | 23 | 23 |
| 48x1, idle | 33 | 33 |
| 8x1, stalled | 46 | 81 |
| 8x1, stalled on 1,000 communicators | 45 | 79 |
| 8x64, stalled | 45 | 82 |
| 32x1, stalled | | 267 |
| 48x1, stalled | 98 | 344 |

The growth is mostly soundings, which then tested each link that a stalled call needs every second.

## Cheaper soundings

A link cost each end over five packets a second. The echo's acknowledgement left alone, two ends that had once sounded at the same moment went on doing so, and the period was shorter
than the 10 s need. It now costs two, and the error of a link that is only sounded comes up to 0.5 s later where a process has many.

| Stalled | Before | After | Allowed |
|---|--:|--:|--:|
| 32x1 | 267 | 185 | 200 |
| 48x1 | 344 | 201 to 225, by the plan that start-up chose | 234 |
| 64x1 | | 256 | 290 |

**That is not under 200 on 48 nodes.** Two more ways were weighed and dropped, since each would have paid with an error's time. Probing every 1.5 s saved about ten, but the ends of a link
that are cut off soon after it broke would then not always have told the others in time. A sounding of exactly one segment would save 30 or more, but is too short
for a link that loses only the longest packets if the two ends use fewer TCP options than expected.

Larger jobs were [only simulated](../docs/design/failures.md#200-packets-a-second).

## Is a node that answers no probe caught in a storm?

In simulated time, 999 nodes waited for one whose TCP was out, and sent it up to 3,700 packets a second. It took in only 1,500 a second, and lost the rest at random, heartbeats too.
After outages of 3, 4 and 5 s, no node called a link broken. In one of 16 s all did, as they should. Nobody was ever taken for silent.
Each answer that gets through ends one node's repeats, so the crowd drains by itself, and nothing was changed. Two large tests in [budget.rs](../crates/agent/src/tests/budget.rs) repeat this.
