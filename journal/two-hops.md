# Two hops for a small call at full size

**Problem.** On 512 nodes of 64 the 8-byte allreduce took three rounds, 8x8x8, though a plan of two existed. The cost model let a
node's card take 8 messages of a round side by side, and charged each further one three quarters of a message's processor time.
That bound was [reasoned, not measured](steady-choice.md), to keep a round from reaching all 511 peers. It also priced out 22.

| The bound | The choice at 512x64, 50 us, 100 Gbit/s | Predicted, us |
|---|---|--:|
| 8 | 8x8x8, 7 leaders | 179 |
| **32** | **23x23, 22 leaders** | **122** |
| None | One round of 511 peers: 261,632 packets a step, and a connection for each pair of nodes | Not kept |

32 is the least that gives 1,024 nodes two rounds. On slow links nothing changes, since there the link's time for a packet is the larger charge.

**The gain,** from a trial that forced the plan at 534e97cc (simulated): the allreduce took 147 us for 208, and a whole step alone 568 for 632.
With a card that takes 2 us a message it was 214 for 230, so the choice holds on a slow card too.
Beside a transpose this change alone gave 1,407 steps a second for 1,373 with priorities, and 904 for 845 without.

**The cost.** A node sends 44 packets a step for 21, and 22 of its ranks lead where 7 did. No real card has been tried.

**The limit** is one hop. At the 400 ns that the simulated card takes for each, 511 messages alone take 204 us, so two is the best.
