# Halos that were sent twice

**Problem.** After [batches](batches.md), the leg on uneven nodes fell from 1.27 times the best peer's speed to 1.12, and the one without priorities from 1.22 to 1.17.
The suspects were the batches' alarm, requests with data, the pool, compression's probing and staying awake. None of them was the cause.

**How it was found.** The testbed's wire counts bytes. On 5,1,4,2 it carried 704 MiB for 8c0cde75 in each of four runs, and 730 to 741 for 63481701.

Halos of up to 6 KiB now go as [datagrams](datagrams.md), and a halo is acknowledged only by the next step's. Beside a transpose, a step waits for longer than the loss timeout of 400 us.
So the connection sent each halo again. The copies were not booked on the link, so the queue grew, and the next step waited longer still.

| Way | Verdict |
|---|---|
| A longer timeout for all, or for jumbo datagrams | Not tried. Every real loss would stop a large job for that long |
| Acknowledge each halo at once | Not tried. It doubles the packets |
| **Double a connection's first timeout after each copy, up to 3.2 ms, unless the peer has lately missed a datagram** | Built. Each tick halves it, and a miss resets it, so a lossy link keeps its quick repair |

**Emulated** on 32 quiet cores: one build with a switch, three runs in turn, with every result checked. Legs in ms, and the mean step beside the transpose in us.

| | Intel MPI | Before | After | Step before | Step after |
|---|---|---|---|---|---|
| 7,1,5,3,2,6, cyclic | 653, 630, 632 | 584, 566, 598 | **475, 464, 460** | 1,832, 1,535, 2,259 | 950, 928, 919 |
| 6x4 without priorities | 693, 666, 641 | 559, 568, 558 | **523, 553, 520** | 1,268, 1,335, 1,302 | 1,092, 1,170, 1,105 |
| 6x4 with priorities | 683, 702, 659 | 466, 481, 466 | 438, 473, 466 | 843, 880, 842 | 745, 856, 842 |

**The cost.** The first loss on a connection in ten seconds is repaired after up to 3.2 ms, if its steps are that slow.

## Where a leg's time goes now

One run each, of the forecast with a mark after each phase, on 32 cores of a busy host. The other runs of that series were spoilt by the host, and so were all of those with priorities. Means in us along the critical path:

| | Computing | Skew | Halo | Allreduce | Step | The starting call, ms | Leg, ms | Least leg |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 6x4 without priorities: alone | 177 | 61 | 177 | 80 | 495 | | | |
| Beside a transpose | 172 | 199 | 434 | 271 | 1,075 | 10 | 504 | 347 |
| Uneven nodes: alone | 193 | 91 | 396 | 80 | 761 | | | |
| Beside a transpose | 186 | 293 | 569 | 261 | 1,308 | 7 | 523 | |

The transpose costs the computing nothing, and the guard's pass is 2% of a leg. Each of a step's hops waits 170 to 260 us in the switch's queue, which is two or three slabs, and the ranks then begin the next step further apart.
[Batches](lockstep.md#that-step-tried) halve that wait, but leave the port idle for as long, so the leg gains at most 5%. On 4x8 direct, the guard's pass took 21 to 24 ms of a leg of 250 to 283.

## Not traced: bare steps of many milliseconds

In `tidal` on 4x8 direct, three runs of five had steps beside the transpose with a mean of 6 to 21 ms, against 0.17 and 0.27 in the others. One of the three was of the code before this mend.
All three fell in spells when the cores together waited for the host's for 90 to 300 s in about 100. On a calm host, twelve runs on 4x3 and 4x4 direct had no mean over 0.37 ms.
A hop given as 250 us and a rate a fifth too high gave 0.8 ms, so a bad reading at start-up does not explain it alone. We suspect that it feeds on itself: a wait of over 2 ms no longer counts as a step's, so pacing stops.
