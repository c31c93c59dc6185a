# Weather in the simulator

**Problem.** At full size the first design raised false alarms with no fault, though every seed passed. The simulator could
not have shown that. Its queues were endless, datagrams passed them, TCP lost nothing, and its jobs had at most 28 processes.

**Design.** `Hardware::weather` turns on a network of packets. Handshakes, data, acknowledgements and control packets share
one finite queue in front of each node, which takes in so many bytes and so many packets a second. Any packet may be lost.
TCP is Reno with selective acknowledgements and Linux's timeouts, and a connection costs six packets before its first
byte. `Hardware::slow_nodes` slows some nodes' processes and links. Both are off by default.

| Seeds from | Jobs | Network |
|---|---|---|
| 2,000,000,000,000 | Up to 24 ranks, and in one seed of five up to 32 nodes of 8. Some calls are transposes of 8 MiB | Down to 50 Mbit/s and 1,500 packets a second, up to 10% loss, up to three nodes that are up to 4 times slower |
| 3,000,000,000,000 | 101 to 512 nodes, most of 1 to 4 ranks and a few of 64. In one seed of a hundred, up to 256 nodes that all have 64 | Weather in one seed of four |

Both ranges have all the older faults, and lasting damage too. Weather excuses no error and puts none off. No promise says how
fast a poor link is, so a call that nothing is wrong with gets 10 s apart from the time in which its group's frames are in transit.
It also gets only 60 s in all. Where a tenth of the packets are lost and the seed forces an algorithm or tiny slabs, [one member's timeouts](bugs/failing-seeds.md) come on top.

To keep large seeds cheap, only some jobs of up to 128 nodes make calls that cost the square of the group, as many ranks
compute in a large job as in a small one, and the engine is ticked unasked every 200 ms and not every 20.
In an agreement, 24 ranks spread over the group have a flag of their own.

## It finds the collapse

Simulated, with the first design's engine, at commit 2583cde. No fault is injected. To repeat:
`cargo test -p shoal-sim --test sim weather:: -- --ignored --nocapture`.

| Run | Outcome | Packets | Datagrams sent, those within nodes included |
|---|---|---|---|
| Two transposes of 88 B a pair on 128 nodes of 16; 50 Mbit/s, 700 us, no limit on packets | Done in 1.5 s | 807,744 | 252,584 |
| The same at 1,500 packets a second | All 2,048 ranks fail, the first with "lost data" at 7.9 s | 1,884,392 | 1,513,755 |
| The same on 128 nodes of 8, one of them 4 times slower | All fail; a rank of the slow node "did not answer" at 6.8 s | 1,738,910 | 1,420,377 |
| 200 nodes of 2, with 10% loss | All fail in the first barrier, with "lost data" at 7.3 s | 357,404 | 197,815 |
| A revocation in a transpose and a shrink, on the second row's network | Keeps everybody; over at 6.0 s | 973,950 | 732,757 |

The testbed, emulated, gave 2 s for the first row, and for the second the same false alarm with 2.5 million packets, 1.4 million of
them datagrams. Its shrink took 8 s in one run and never ended in another; the one simulated run shows only the first.

Of the first 500 seeds with weather, 16 failed at that commit: 8 rebuilt twelve times with no broken link, 6 gave an error late, 1
gave an error with no cause, and in 1 an agreement never ended. The first 1,000 seeds of each older range gave the very
same tallies before and after that commit.

## The world that the second design runs in

Channels keep their frames. A reset or one damaged frame costs a new connection, and excuses no error. A cut, a black hole,
a dead peer or lasting damage is reported after `LINK_TIMEOUT` of the sender's running time.

Each node has the production `Agent`. When its holder dies or pauses, the next process to beat takes it over through `save`
and `resume`, and reads the packets that were waiting, since the node's processes share one socket. The launcher speaks for a node whose processes have all ended, unless
it was powered off.

Two oracles are new. A vote must end within 30 s of the last entry or fault. And no node may send or be sent more than 1,000
control packets in 5 s, plus 6 for each node of the job for each fault, error or agreement of that time.

**Not modelled.** The channels are a model of their contract, and not the production code. In weather they repeat an unanswered
dial every 500 ms and replace a connection after 2 s of silence. There is no cap on connections or dials, no queue in the
core of the network, no priority for control packets, and no launcher that keeps silent.

## Four seeds with weather

| 2,000,000,000,000 and | Failed with | Cause | Mend |
|---|---|---|---|
| 692 | An error after 13.7 s | A black hole gave way to lasting damage, and the model took the handshake between them for progress. The production channel does not, as a new test of it shows | The model counts no handshake, and parts of a frame only after 400 ms |
| 3,873 | An error after 20 s | A slow transpose was revoked after 20 s, and failed 0.4 ms later. The oracle counted from its start | In weather an error is not due before anything has happened that could cause one |
| 1,055 | Success after 61 s | A forced `flat` transpose: each of 152 ranks dials the others, a few at a time, with 10% loss | Time in transit is told apart, as above |
| 1,522 | Success after 65 s | Tiny slabs: 950 pieces of 245 bytes in turn, with 10% loss. One round trip in five waits 200 ms for TCP | The same |

None was the library's fault. But the last shows a weakness: a stream's window is a few bandwidth-delay products, so on a short, slow and lossy
link it holds too few packets for TCP to notice a loss without a timeout.

## What many nodes showed

**An agreement could not bear 10% loss.** In seed 3,000,000,000,040 it evicted a healthy node, and in 3,000,000,000,032 it took 26 s with no fault. The wait
before a repeat was 1 ms for each node, doubled three times, so among 1,000 nodes five losses in a row used up the 20 s in which a node
must answer. Some node of so many is that unlucky. While one member was late, the same made 3 of 1,000 give up on their proposer.

- The wait now grows with the nodes that have yet to answer, and is never over 1 s.
- A repeat goes ahead of the polls, and a node that has sent its tally says so in its reminders. If that packet was lost, it had waited for
  its turn among the polls of all nodes, at 15 a second.

Simulated, with agents alone: 1,000 nodes that lose a tenth of their packets now agree within 9 s of the last entry, whether none, one or all
but one are late. Before, none of the three was done in 15 s.

**A full node among nearly empty ones was probed too often**, 89 times a second in seed 3,000,000,000,197. It was in both halves of a split, and each
half paced itself as if it were the only one. A node with more processes than its prober is now probed less often.

**The budget had no room for uneven loads.** In seed 3,000,000,000,798 a node of 455 was in both halves too, and was sent 184 packets a second before a
death brought more. The round of all a collective's links took 80 of every node's 200, even where it is too long to find a broken link within 10 s. Beyond
that size, 264 nodes, it now slows down. The price: among 1,000 nodes it takes 31 s and not 12.5. Links to partners are probed as often as before.

**Then 4 of the first 2,000 such seeds failed.** The last digits are given.

| Seed | Failed with | Cause | Mend |
|---|---|---|---|
| 1609 | A rebuild hung | It needed spares from 64 nodes. Each reservation was renewed every second, at 15 packets a second in all, so they lapsed as fast as they were made | Nothing is renewed until all are made, and then all at once |
| 1660, 1993 | A node was sent 780 and 450 packets a second | Nearly all others had ended or withdrawn, and each had the last living node as its only neighbour | Failed nodes take turns to ping |
| 1286 | A node sent 720 a second | It woke to three reminders from each node, and answered them all | One answer for each sender |

An unrelated change made seed 1609 pass before it was mended. So it was traced at the commit where it failed, and has a test of its own with 400 spares.

## The soak

At the commit that mended [the last holes](membership.md#what-the-simulator-found): 600,000 seeds from 0, 100,000 with black holes, 300,000 with
every call, 4,000 with weather and 2,000 with over 100 nodes. The slowest error of those that passed took 9.5 s, and the slowest agreement 15.4 s.

**One fails: 2,000,000,000,395.** A rank's frames are all damaged from 4.2 s on, in a scan that is slow for its lossy link. The rank sends nothing until 20.2 s, and the
error comes 7.5 s after that. A probe has no payload to damage, so this is the third of [the limits](../docs/promises.md). The oracle
does not excuse it. [Soundings](bugs/large-packets-untested.md) have since mended it.

## What the agents cost

Measured once each, in seconds of processor time, on a machine that was busy with other work.

| Run | With agents, at first | Now |
|---|---|---|
| The first 12 seeds with over 100 nodes | 191 | 105 |
| `on_many_nodes_in_a_call_that_is_new`, of the test `links` | 27 | 21 |

The seeds' tallies are the same. A node in an agreement no longer looks up every member's node at each turn, and small sets
need no allocation. The soak's own profile gave under 5%, and its allocator and the agenda's keys together about a quarter. What
is left is flat: no function takes more than 5%. Planning, which each rank does for itself, takes 6 to 15% of a large seed.
