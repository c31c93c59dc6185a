# Pacing

**Problem.** Behind a switch with priorities, a step during a transpose on 8x3 took 290 to 350 us, against 90 alone. With [shifts](fast-links.md#shifts) it took
180 to 300, but the transpose lost a tenth to a quarter of its speed. We had put the delay down to ranks that were busy with slabs.

All figures are emulated, on the testbed's 8x3 at 2,500 Mbit/s with 48 MiB a rank. Each is the median of three or four transposes in one run. Alone, a transpose takes 440 ms.

## The wait was at the sender's link

We let two ranks of each node transpose while the third only stepped. Its steps still took 240 to 360 us, so the ranks were not the cause.

| The same, on a changed testbed | Step, us |
|---|---|
| As it is | 244 to 360 |
| The sender's shaper ten times as fast | 169 to 221 |
| Packets of 9 KB at most, in place of 32 | 145 to 185 |

So a marked packet passes the shaper's queue, but not the large packet that waits for tokens at its head.

## Options

| With `--express 46` | Step, us | p99, us | Transpose, ms |
|---|---|---|---|
| Shifts | 297 | 1,357 | 561 |
| Neither | 353 | 1,540 | 489 |
| Slabs of 17 KB | 353 | 1,378 | 486 |
| Slabs written 9 KB at a time, with `MSG_EOR` | 871 | 4,469 | 474 |
| Each rank keeps to its share of the rate | 174 | 851 | 491 |
| The node keeps to the rate, but only inside a small call's passes | 336 | 1,477 | 451 |
| **The node keeps to the rate, for 2 ms after each small call** | **187** | **858** | **472** |
| The same, with shifts | 174 | 787 | 484 |

- Small writes cost too much for each packet.
- A share for each rank wastes what the ranks with fewer connections leave. So the node's ranks [share one word](../crates/shoal/src/fabric/pacer.rs), which also covers several communicators at once.
- One unpaced pass in a millisecond was enough to empty the shaper.
- Shifts add little to pacing, and without priorities they cost the transpose a sixth. They are now kept only on links of 8 Gbit/s and more.

**A wrong rate would slow every transpose,** and on a busy machine the gauge reads low. So start-up reads a shaped link twice, and nothing is paced unless the two
agree within a fortieth. In eight starts the figure was 306.5 to 310.2 MB/s. Nothing is paced without a shaper, or where ranks share cores.

## The window

Paced senders come evenly, so a narrower window fills the link. These runs had each rank bound to a core.

| Window, % of the usual; slab, KB | With priorities: step, us; transpose, ms | Without |
|---|---|---|
| Not paced; 100; 47 | | 406; 461 |
| 100; 47 | 170; 477 | 380; 480 |
| 150; 26 | 152; 464 | 408; 469 |
| 100; 26 | 145; 478 | 366; 471 |
| **75; 26** | **150; 486** | **319; 490** |
| 75; 29 | | 403; 594 |
| 60; 26 | 147; 482 | 271; 482 |
| 62; 29 | 202; 591 | 333; 616 |
| 46; 26 | | 284; 545 |

At 29 KB a slab is two of the testbed's packets. We guess that the second then queues behind another sender's first. The window of 60 is better, but lies so near
that edge that a hop read a little differently falls off it. So three quarters, in seven slabs, was built.

**It was taken out again.** With 0.1% loss, a transpose beside steps then took 31 s, where it had taken 0.67. Dealing slabs to twice as many connections, which was meant for
fast links, did such harm too. We guess that a lost packet with none behind it on its connection waits for TCP's timer. With both undone on slow links, single runs gave 0.78 s under loss;
and without loss, steps of 177 us (p99 587) with priorities and 365 without. The tables in [fast-links](fast-links.md#against-the-peers) and the README's plot are from before that.

## What we took for noise

For an hour, nearly every run had a step of 10 to 50 ms, early in the transpose, and some ran at half speed throughout. We blamed other work on the machine, and then
page faults. Binding the ranks cured it: two that had slept in a barrier had been woken on one core. [Waiting](waiting.md) has the mend.
