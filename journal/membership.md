# Failures belong to nodes

**Problem.** At 32,768 processes no transpose finished. With no fault injected the job reported "lost data", and then no rank
returned from its shrink. The median machine was sending over 20,000 datagrams a second. Each rank watched for each communicator,
by ten mechanisms that had each been added for one hole, and none had a budget. So a slow link drew more probes and got slower.
[The simulator](simulated-weather.md) was taught to show that collapse before anything was replaced.
[The protocol](../docs/design/failures.md) has a page of its own, and [channels](channels.md) and
[the agent's lease](node-agent.md) have their own entries.

## Both designs

| | First design | Now | How known |
|---|---|---|---|
| Two transposes on 128x16, at 50 Mbit/s and 1,500 packets a second | "Lost data", 5 runs of 5 | Exact, in 3.8 to 3.9 s | Emulated |
| Its packets; those that are control datagrams | 2,500,000; 1,400,000 | 873,000; 34,000 | Emulated |
| A revocation and a shrink on that network | 8 s, or no end in 300 s | 0.4 to 0.7 s | Emulated |
| Control packets a second of the busiest node, over all of `make budget` | 61,988 | 105 | Measured on a kernel network |
| Audit seeds that break a promise, of the 184 with loss, resets, congestion and power loss | 34 | 0 | Measured |
| A transpose on 512 nodes of 64 | None of three finished | [Three of three did](real-machines.md#with-the-second) | Measured |
| Lines of failure handling in the engine, without tests and blank lines | 3,662 | 4,260 | Counted |

**The engine's part did not get shorter,** which was one of the aims. Ten mechanisms became three layers, and nothing changes with
the size of the job but periods. But the engine now also holds what the first design lacked or left to the transport: the budget, the
formats of the shared state, a set of ranges, and what lets any process take the agent over.

## The choices

These were settled by argument and then by the simulator. The losers were not built.

- **Gossip of counters, not a ring of observers or SWIM's accusations.** In both of those one node finds a failure and tells the
  rest. A deaf node then accuses the healthy, and a tenth of the nodes failing together are found one after another. With a table of
  heartbeats every node finds every silence by itself and at the same moment, and nothing needs refuting. It costs 3 bytes a node
  in each answer, so three packets at 1,000 nodes.
- **Heartbeats travel only in answers.** Pushed heartbeats would keep a deaf node alive for ever.
- **Standing heartbeats, where the first design had none.** It probed only when a wait stalled, so its traffic peaked just when
  the network was worst. Now the traffic is the same in any weather.
- **Datagrams, not connections.** TCP's back-off would put its own seconds into the ten. The price is that `MPI_Init` must check
  UDP, and that a link which loses only TCP needs probes of its own.
- **Shared state between ranks and their agent, not queues.** Nothing is in flight when the agent changes hands.
- **The ledger travels whole.** Whoever hears that the other side is dead also hears whether it first went on alone. That, and
  believing a death only from its own node, is what keeps a firewall from making two sides.

## What it costs

Measured in five alternating runs on a quiet machine, on the testbed: medians, with the worst run in brackets.

| `tidal` | 0162ec0 | fac1ecf |
|---|---|---|
| 8x3 step, us | 117 (462) | 117 (121) |
| 8x3 transpose, s; a step during it, us | 0.437 (0.537); 526 (880) | 0.440 (0.447); 520 (595) |
| 4x64 step, us; transpose, ms | 566 (2,958); 70 (141) | 547 (686); 68 (69) |
| 16x1 step, us | 187 (270) | 187 (213) |
| 1x24 step, us; transpose, ms | 2.35 (2.75); 42 (48) | 2.31 (2.56); **46** (51) |
| `--direct` 2x16 step, us; transpose, ms; a step during it, us | 25 (40); 225 (261); 95 (189) | 21 (33); 203 (210); **112** (178) |
| `--direct` 8x4, the same | 72 (93); 205 (250); 351 (422) | 66 (83); 206 (244); **470** (707) |
| `--direct` 6x4 `sweep`, geometric mean, us | 346 (384) | **364** (379) |

The first run of 0162ec0 met a busy host, and gives most of its worst figures. Where the cores set the pace, steps during a transpose
are slower, perhaps for the copy that a channel keeps of each frame. The transpose inside a node pays for
[proving whose memory it reads](single-copy-identity.md).

In a job that is stepping, the threads that keep watch took 0.17 to 0.20% of a core in the process that holds a node's agent, and about 0.02% in
each other. That was measured by the kernel's count of their running time, over 8 s on 8x1, 2x4 and 2x64.

## What the simulator found

| Seed | The hole | The cure |
|---|---|---|
| 1000000004327 | An agreement that had been decided and forgotten was decided again, differently | `Accepted` carries the ledger, like every other vote |
| 35246, 60338 | A proposer that was being cut off evicted the first node to cross the line, on the strength of old answers | The evicted must have been silent 5.5 s longer than any voter |
| 58746 | A node that woke passed on old heartbeats as fresh, since its clock had stood still | It tells others the true age |
| 1281 | It also answered every ping that had queued up, and broke the budget | One answer for each sender |
| 2078 | The end of the job was lost with one packet | It is an entry in the ledger |
| 381805 | An agreement hung when no neighbour could relay round a broken link | A node that answers nothing by any route is absent after 20 s |
| Several | Spares behind a cut were never told that they had ranks, or the job ended before they heard | Agents repeat the welcome until the ledger shows them recruited |
| 307766 | The last worker died just after it had recruited a spare. The job counted as over, and the other spares were sent home | They stay for a second after the last failure |
| 1000000154499 | A partition came as a rebuild ended. One side took the old agreement up again, and evicted the other, which was the new majority | A proposal is repeated only after the roll call, in which members say that they have had the decision |
| 1000000249910 | An older wait ended, a receive dropped out of its report for 300 ms, and the count of failed probes began again. The error took 12.6 s | The count outlasts such a gap |
| 3000000001001 | A node woke after the job had ended, and repeated two agreements to all nodes at the full rate | It repeats slowly until some node has answered it |
| 230709 | None. The rest of a node was stopped 10 us after a death, too soon to confirm it | The oracle allows the 50 us that an agent takes to wake |

## What only real machines found

Both were false reports of a broken link, and both lay in what the simulator does not model.

1. **Too many first dials.** In the column transposes each of a machine's 512 ranks dialled 255 new peers at once. TCP cannot slow
   down connections that do not exist yet: one machine dropped 188,000 packets and repeated 111,000 SYNs, and after 8 s a link was
   reported. Dials to one node now pass a turnstile, at the pace at which they are answered, and the same transposes take 10 s. A cap on each
   process's dials would be simpler, but dials to dead nodes would fill it and hold up those to healthy ones.
2. **Too few sockets for probes.** An agent kept 24 probes open, to spare the program's descriptors, and starts 50 a second. So on
   766 nodes a queue of half a second closed every probe before its answer came. The cap is gone; the rate is the bound.

## Wrong guesses

- That links need probing only while some member is late. A long call reaches a link late too, and the error came late with it.
- That the first design's collapse came from slow links. It came from the limit on *packets*: without it the same job took 2 s.
- That one mechanism for each question would make the code shorter.
