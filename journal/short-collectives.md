# What bounds a short collective between nodes

**Problem.** On the testbed's 6x4, a lone broadcast of 256 bytes went from 87 us to 94 between f6403df and fb520c6, and fell
to 0.89 of Intel MPI. We suspected the cost model, the wider interface and the recorder.

All figures are emulated, at 50 us, and are medians of lone calls timed as the sweep does. The machine was quiet but for two cores.

## There was no regression
The machine drifts from one job to the next, so each job also timed a *bare exchange*: the same 30 packets on plain sockets, with no
library. Five jobs of each build, in turn, in us:

| | The bare exchange | Broadcast, reduce and allreduce, above it |
|---|---|---|
| f6403df | 83, 81, 80, 79, 78 | 1.0, 2.3, 3.3, 4.0, 6.9 |
| with the wider interface and the recorder | 85, 76, 87, 80, 85 | 2.3, 4.2, 6.7, 4.4, 2.1 |

The library adds about 4 us in both. What it stands on moves by 11, and in other jobs reached 91. The later build's broadcast took
82 us in one of these jobs and 91 in the next.

## Where the time goes
On 6x1, the first send starts after 2 us and the fifth ends after 20. The first packet is in after 65 and the fifth after 87.
So a node takes 5.4 us for each packet that it receives, in the kernel, and one thread of the wire does that for all its ranks.

No rank may finish before all have entered, so in a call of one hop every node receives five packets. Intel MPI's broadcast
needs to send each node only one. It took 0.6 us more than the bare exchange, in one job. **So these rows lie at about 0.95 of
Intel MPI, and the drift can take one run below 0.9.**

## What did not help
Variants were interleaved in one job where that was possible.

| Tried | Result |
|---|---|
| Spinning 64 times as long before yielding | Within 2 us, either way |
| Leaving the runtime's chores for a lull, or out altogether | 1 us at most for the first; no gain on repeating the second |
| Bare: one, two or four leaders | 84.7, 84.6 and 83.9 us |
| Bare: spinning on `recv`, with no epoll | 84.5 us against 83.9 |
| A 256 KiB reduce in finer chunks, or with a half to a quarter of the window | 1,300 to 1,510 us against 1,330 |

## What would
The bare exchange takes **76 us by datagrams**, against 85 by TCP. That is a tenth of every short row. It was not built: it needs
its own repair of loss and its own proof of the sender, and an order shared with the frames that stay on TCP.
