# Measuring the whole job's network

**Problem.** [Process 0 timed](machine.md) nodes 1 and 2. On machines that hold eight nodes each, those are its own machine's, so the job planned for loopback. A job that spans racks planned for the first rack.
[crowded.sh](../bench/anatomy/crowded.sh) hid this, because it set `SHOAL_MACHINE`. It now starts a launcher in each of two network namespaces, behind a shaped port, and sets nothing.

## Design

Nodes with one address are a *host*. If all have the same, the cluster is emulated, and each node counts as one.

| What | From |
|---|---|
| The survey | Up to nine rounds of empty messages to seven other hosts at once: the second, the last, and five between. Each one's quickest answer counts. Rounds take as long as the farthest trip, where trips in turn would add up |
| The hop | The farthest of those. A window that is too short starves a link, and one that is too long only queues |
| A port's rate | The nearest of those, as before by a slope. If one connection cannot fill it, the pairs come from all nodes of the two hosts |
| A node's rate | Its share in an all-to-all. With k of N nodes on a host, the port carries k(N - k) streams and a node has N - 1 |

Process 0 opens connections to those seven, as it did in jobs of over 20 nodes, and each passes the dismissal on inside its host. There is no new barrier, and all ranks still read one key.

## Results

Sixteen real machines of 8x64 on 8 cores, **measured** with draft builds. The rows are of different machines, and the first had a starved one.

| | Hop, ms | A node's rate, Mbit/s | An eighth of bare TCP's | Measuring took, s | The whole start, s | The old start, s |
|---|---|---|--:|---|---|--:|
| The rate from the farthest host | 2.5, 2.5 | 128, **32** | 120 | 1.8, 2.6 | 5.8, 6.5 | 3.8 |
| From the nearest | 0.8, 0.8 | 252, 200 | 233 | 0.52, 0.43 | 2.8, 2.6 | 2.1 |

So start-up is about half a second slower there. The survey takes 22 ms of that, and most of the rest goes to timing the port, which was not done before.

crowded.sh, **emulated**, one run each on a busy machine. A transpose's limit is 3.2 s.

| | A step, ms | Its time on a core, ms | Its sleeps; yields | A transpose, s | A leg, s |
|---|--:|--:|---|--:|--:|
| ddb33aa3 | 80 | 1.28 | 11.5; 26 | 6.3 | 8.4 |
| With the survey and nothing else, a draft build | 71 | 0.89 | 4.1; 0.8 | 6.0 | **17.6** |

So the true network by itself makes waiting cheaper, and the leg slower: the windows that follow from it leave no time for the wait for a core.

## What failed, or was not built

- **Everything from the farthest host** was the first design. On real machines the farthest was one that lost 35 to 50% of its time to other tenants, and the rate to it said little about any port.
- **Timing what nodes share,** by having all send at once, would need another barrier and crowded cores. The address tells for nothing. It misses containers that have their own addresses behind one port, and a rack's thin uplink.
- **A rate on overloaded cores** is still [read too low](../tests/known/link_rate_is_misread_on_busy_cores). Beside ten busy processes on one core, a yield costs whole time slices, so we had the echoes sleep instead, with and without a short slice.
  In five starts each, that brought the hop from 8 to 20 ms down to 10 to 40 us, but the rate stayed at 40 to 400 MB/s for a true 312. An eleventh of a core cannot move that much, however it waits.
  We kept neither, since the long hop is what such a job's messages meet. Taking the waits for a core off the time would only turn too low a reading into too high a one.
