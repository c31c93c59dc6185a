# Slabs as their own grants, sent in bursts

Bursts and the rule on late calls have since been [replaced](even-pace.md). Slabs are still grants.

**Problem.** After [pacing](pacing.md), a computing step on 6x4 with priorities still took 970 us beside a transpose, and 616 alone. A leg took 522 ms, where the aim is 410.

**Result.** A trial reached 440 ms, but the leg as built is no shorter than the noise can explain, and **the aims are still missed.** Figures are emulated on the testbed with `--tuned`, 50 us and 2,500 Mbit/s, on 32 cores of a virtual machine.
They are single runs, which differ by a tenth. Two more series were thrown away, since their steps alone took 4 to 30 times as long as usual.

## Where the time went

A copy of the wire logged every packet, and a copy of `forecast` the end of each phase on each rank. These are the means, in us, from the last event of one kind to the last of the next,
without the slowest tenth of the steps.

| From the end of the halos' sends | Alone | Beside, with no grants | And in bursts (trial) | As built |
|---|--:|--:|--:|--:|
| The last halo leaves its node | 16 | 124 | 43 | 77 |
| The link | 73 | 80 | 72 | 77 |
| The wire's thread hands it over | 12 | 53 | 25 | 38 |
| The last rank has its halos | 12 | 18 | 11 | 16 |
| The allreduce's last datagram leaves | 28 | 79 | 43 | 68 |
| The link | 51 | 65 | 65 | 64 |
| The wire's thread hands it over | 12 | 29 | 18 | 32 |
| The last rank returns | 8 | 51 | 36 | 72 |

Computing and the halos' send calls took no longer beside the transpose, so the service thread and interrupts are not the cause. Halos take the small lane, and do pass the switch's queue.
The guard's pass makes the first step 9 ms long. Two causes stood out:

1. **Grants.** A step had 93 packets alone, and 287 beside a transpose, of which only 45 were slabs. Each slab had a grant by datagram. No frame came back to acknowledge that, so its copy followed by TCP.
2. **Early ranks emptied the shaper.** Computing takes 250 us on average and 330 on the slowest rank. A rank that reached the allreduce first booked the link for the whole of the coming computation.
   The shaper's 96 KB were then gone, and the later ranks' halos left at the link's rate.

## The roofline

The transpose needs 268 ms of each link, and the halos 81. Steps alone take 600 times 580 us, or 348 ms. On a busy link each of two hops waits for half a frame, which adds 17 ms, and the guard adds 9.
So no leg can take less than about 375 ms. Each node must move 5.3 slabs in each step, and over all settings a slab has lengthened its step by 20 to 35 us.

## What was built

- **[A slab is a grant](../crates/plan/src/stream.rs)** for the one that comes back some rounds later, and its acknowledgement too. The sender keeps the window, by what has reached its own node.
  This needs a ring that holds four rounds, so **it does nothing at 512 nodes.**
- **Bursts.** Where frames are short, a computing program sends only in its last wait, and books ahead only in the last 100 us of that. Links of 100 Gbit/s have long frames, and are as before.
- **No bursts after a late call.** Bursts leave the link idle at times, which cost the uneven leg a tenth. The one comparison of this rule shows no gain: 546 ms with it, 552 without.
- A single `MPI_Test` between two steps does no bulk work. This was not timed by itself.

## What each gains

Legs in ms, from a build with switches. The rows of each group took turns on one machine.

| | 6x4 with priorities | 7,1,5,3,2,6, cyclic, without |
|---|---|---|
| Before | 540 | 595, 575 |
| Only a loss timer eight times as long | 645, 507 | |
| Only slabs as grants | 625, 480 | |
| Both | 484, 657, 483 | 462, 453 |
| And sending only in the last wait | 501, 488 | 531, 511 |
| | | |
| Both, with twice the window, a looser order and no shifts | 478, 500 | |
| And sending only in the last wait | 476, 480 | |
| Or booking ahead only in a wait's last 100 us | 456, 483 | |
| Or the two together: bursts | 440, 443 | |
| Bursts again, on a busier machine | 597, 502 | 482, 505 |

The runs over 600 fell in one noisy spell. The loss timer was left as it is, since it gains nothing once the grants are gone.

## As built

| | Runs | Aim |
|---|---|--:|
| 6x4: leg, ms | 516, 481; the build before took 498 on that machine | 410 |
| The step beside, over the step alone | 1.54, 1.47; before, 1.65 | 1.15 |
| Its p99, over the step alone | 4.1, 2.5; before, 2.7 | 2 |
| The same three, with the guard's pass in slices of 512 KiB | 443; 1.41; 2.3. But the step alone was 7% shorter too | |
| Cyclic leg, with those slices | 546 | 470 |
| 8x3 with priorities: a bare step beside, over alone, with those slices | 1.76 | 1.4 |

**This is worse than the trial, and we do not know why.** A step now carries 6.7 slabs where 5.3 would do. The trial had a fixed window and no shifts, while the library widens its window and loosens its
order by what it measures. The allreduce's code changed in between, too. In the trial, a wider window cost the cyclic leg about as much. That is the first thing to try.

## What failed

| Option | Leg on 6x4, ms | Why |
|---|---|---|
| Sending after the allreduce has ended | 479, 466 | Every step waits 110 us for the writes |
| No reads in the halo's wait either | 451, 451; with bursts 548, 476 | The work only moves to the other wait |
| No bulk work at all in the halo's wait | 472, 461 | The median step is 1.13 to 1.19 times its time alone, but the transpose is late |
| Reads that must fit, with twice the caution | 534, 531 | The transpose is late |
| Booking 80% of the link | 498, 450 | One early rank still empties the shaper |
| Carriers that take turns; slabs that are not packed | 461, 461; 481 | No more than the noise |

The first version kept the window on the first rounds' grants. A send waited for a receive to be posted behind such a grant, so the transpose stood still for as long as the program stepped.

On a busy machine, start-up read the link as much as a quarter too fast, judging by the slabs' size. The clock then paces nothing.
