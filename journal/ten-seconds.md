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

## Where the time goes

A cut link whose turn in a transpose has not come is found by probes. This is its time, by the constants and by a trace of each agent (emulated).

| | Before | Now |
|---|--:|--:|
| Until the link's next probe | Up to 2.6 s | Up to 1.6 s |
| 14 tries, and a tick and a beat | 6.7 s | 6.7 s |
| Two hops, each behind the 0.5 s that the transpose keeps queued | 1.1 s | 1.1 s |
| In all, with no wait for a processor | Up to 10.4 s | Up to 9.4 s |

So the test could fail on any machine. Behind those queues the oldest heartbeat that a node holds is also about 3 s old, so a healthy node is now and then a suspect. Repeats to it then slowed to one in 5 s.
[The period is now shorter](bugs/news-took-six-hops.md), and repeats slow down only for a suspect whose silence explains them.
To pay for the probes, an inquiry or the first packets of a table no longer cost the agent a turn. Among 1,000 nodes that is about 40 turns a second of 90 (calculated).

The rest is waiting for a processor. Two runs on 1,000 nodes shared the machine with work that took about half of it. Before these mends, agents went without a turn for up to 3 s, a hop took up to 5 s, the last error came after 20 s, and a healthy node was blamed.
After them, one was blamed before the fault. Neither says how an idle machine would do.

## On an idle machine

At 5dcdeba the trials with real processes passed for the first time. They were run once, and no healthy node was blamed.

| Emulated, 1,000x1 | A cut link | A paused node | A killed node | A cut link that carries no data |
|---|--:|--:|--:|--:|
| A transpose | 9.0 | 9.9 | 2.7 | |
| A halo exchange | 7.5 | 7.2 | 0.1 | 7.2 |

The paused node leaves only 0.1 s, with 31 nodes to a core, so another run may well fail. The six simulated trials passed shortly before cb477f7, the slowest with 7.5 s.

One did, at f897085. It too was run once, with the machine to itself:

| Emulated, 1,000x1 | A cut link | A paused node | A killed node | A cut link that carries no data |
|---|--:|--:|--:|--:|
| A transpose | 9.9 | **10.4** | 2.8 | |
| A halo exchange | 7.5 | 7.2 | 0.1 | 7.4 |

That is a known issue, and no mend was tried. Whether the [checks of sockets](bugs/replaced-descriptors.md), which cost the crowded cores more system calls, have a part in it is not known.

With detours in place of probes, the three trials of a transpose were run once more on 32 idle cores. A cut took 7.2 s, a paused node 8.1, and a killed one 1.2. The other trials were not run.

## With forwarding and datagrams

**Emulated** once each on 1,000x1, on 32 idle cores. The other six trials were not run.

| Trial | Result |
|---|---|
| A paused node in a transpose | 7.7 s |
| A node without TCP in a transpose | 7.8 s |
| A cut link in a halo exchange | No error, and a stall of 2.3 s |
| A cut link in a transpose of 2 KiB a pair | **A false alarm in the first transpose, before the fault** |

So the 10.4 s went with the probes, and the margin is over 2 s. But `make ten-seconds` still fails. The last trial had never run at this size. It connects all 500,000 pairs at once,
over links of 2 Mbit/s that it declares to have 6,600. The links that it named were all between nodes about 500 apart. We suspected the queue, since the window then holds all of a node's 2 MB, which is 8 s.
But the same 2 MB among 40 and 128 nodes raised no alarm, and took two detours in all. So it takes the number of connections or the crowded cores. Which was not traced.
