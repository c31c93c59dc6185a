# Ten seconds at full size

What [`make ten-seconds`](../tests/scale/README.md) has shown so far. A figure is the seconds until the slowest survivor had its error.

| | Simulated, 512x64 | Emulated, 300x1 | Emulated, 1,000x1 |
|---|--:|--:|---|
| A transpose, and a cut link | 7.0 | 9.8 | 9.7. One run failed |
| A paused node | 5.4 | 8.0 | One run failed, and one was not staged |
| A killed node | 0.0 | 1.1 | One run failed, and one was not staged |
| A halo exchange, and a cut link | 7.5 | 7.6 | 7.0. One run failed |
| A paused node | 6.9 | 7.3 | 7.8. One run failed |
| A killed node | 0.0 | 0.1 | 0.3 and 2.1 |
| A cut link that carries no data | | 7.2 | 8.0, 8.9 and 9.5 |

Those runs had 7 to 12 of the machine's 32 cores, and the failures on 1,000 nodes were for want of processor time. On the idle machine, once each, no healthy node was blamed:

| Emulated, 1,000x1 | A cut link | A paused node | A killed node | A cut link that carries no data |
|---|--:|--:|--:|--:|
| A transpose | **11.2** | 9.1 | 1.4 | |
| A halo exchange | 7.5 | 7.4 | 0.1 | 7.3 |

A transpose takes all 32 cores. Over a whole run a node uses 1.9% of one among 200 nodes, and 2.6% among 1,000, much of it in yielding. Telling the ranks that hops are long, so that they
nap, left a fifth of the machine idle and the cut as late. That was put down to [the hops that the news took](bugs/news-took-six-hops.md). **Mending those did not bring it under 10 s.** At 60d8ba0, once each, with some builds beside them and a load of 340 to 690:

| Emulated, 1,000x1 | A cut link | A paused node | A killed node | A cut link that carries no data |
|---|--:|--:|--:|--:|
| A transpose | **11.5** | 9.9 | 2.3 | |
| A halo exchange | 7.5 | 7.6 | 0.2 | 7.7 |

So `make ten-seconds` fails. How much of that time is a wait for a processor was not measured.

The simulated transpose's cut and kill were run while those mends were being made. The 300 nodes had about five cores, at a load of 230 to 950.

The runs found two things. [Soundings of all a transpose's links](bugs/slow-soundings.md) took 900,000 sockets, and are now bounded.
And each answer to a probe cost the agent a turn, in which it saved all its state. It now waits for the next tick.

A cut link whose turn in a transpose has not come leaves the least room: [the design](../docs/design/failures.md#an-error-in-10-seconds) needs up to 9.2 s to find it, before the news spreads.
