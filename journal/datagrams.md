# Datagrams for small calls, and quick repair

**Problem.** An 8-byte allreduce over a kernel bridge was no faster than the best other library's on 2 and 8 nodes. And one lost packet stopped the whole job for TCP's 200 ms.

All times are measured on the testbed, with ranks bound. The machines were shared, and runs minutes apart differed by up to a third, so compare only within a row.

## The roofline

Two processes that trade one datagram of 108 bytes over the bridge, on bare sockets. Medians of five batches, in us:

| One socket, polled by `recv` | Connected | A second socket to send | No UDP checksum | Also in an epoll set | `epoll_wait` before `recv` | An `fstat` before each `recv` |
|---|---|---|---|---|---|---|
| 9.3 to 9.5 | 8.9 | 9.4 | 9.25 | 9.65 | 10.65 | 9.7 |

The sender's system call does nearly all of the work, so a second peer costs a leader a whole hop. A bare allreduce took 9.8 us on 2x8 and 10.5 on 4x4 by UDP, and 12.1 and 21.3 by TCP.
Inside a node, a bare barrier of 16 takes 1.1 us if each rank asks for all lines at once, and 1.8 if it reads them in turn.

## The design

The datagram carries the channel's own numbered record, and the connection is the repair. So there is no second protocol: no acknowledgements, window or resending of datagrams.

| Question | Chosen | Not chosen, by reasoning unless a figure is given |
|---|---|---|
| Which frames | Those of small collectives, which no peer can run ahead of | Messages too: a flood would need congestion control, and one that gets no answer would always be sent twice |
| Strangers | AES-GCM, at 176 ns for a step's record | A cookie in clear: whoever took a dead rank's port could read its messages. `ring` takes 108 ns, and needs C and assembly to build |
| Who finds a loss | The sender, while it polls | A timer that wakes the service thread, or a receiver that asks: either would take a computing rank's core at every step |
| A loss on a connection | A bare record as a probe, which any kernel with SACK answers | `TCP_RTO_MIN_US`, which needs Linux 6.15, and is counted in ticks |
| The timer's clock | Time spent polling | The wall clock: the acknowledgement comes with the next step, so every step that computes would send its copy |

## What each change gained

Medians of batches of 20 steps, in us, two or three alternating runs each.

| Change | Layout | Before | After |
|---|---|---|---|
| Datagrams, read without `epoll_wait` | 2x8 | 18.7, 20.8 | 16.7, 16.7 |
| | 4x4 | 23.3, 24.3 | 20.5, 18.5 |
| | 8x2 | 65.9, 69.6 | 41.1, 47.2 |
| | 8x1 at 50 us (one run) | 131.5 | 115.0 |
| Everybody reads everybody, in place of one leader | 1x16 | 1.95, 1.88 | 1.43, 1.51 |
| Together: connected sockets, all counters asked for at once, and received values beside the leader's counter | 2x8 | 21.1, 22.5 | 18.6, 18.4 |
| | 4x4 | 26.5, 24.9 | 23.6, 21.4 |
| [No check of descriptors](descriptors.md#where-the-two-limits-are-equal) | 4x4 | 25.1, 26.9, 19.6 | 17.1, 20.1, 18.6 |
| Never yielding, which was not kept | 4x4 | 25.1, 26.9, 19.6 | 24.0, 22.0, 20.2 |

In the bare barrier these gained nothing or lost: taking the next call's line early, several ranks to a line, and two levels of four.

## Where it stands

`tidal`'s step on 32 cores, in alternating runs: the median step of each run, in us. The machine's host was busy, so the means were 1 to 9 times these, and say little.
Two runs of 4x8 with datagrams gave no result within their 12 and 20 s, in spells when other runs took ten times as long as usual. Their cause was not recorded.

| | Before (0fea710) | Now | Intel MPI | MPICH |
|---|---|---|---|---|
| 1x24 | 2.50, 2.64, 2.24 | 2.07, 1.99, 1.99 | 2.93, 3.11, 4.27 | 3.13, 2.59, 3.15 |
| 2x16 | 26.0, 26.9, 24.7 | 18.5, 17.8, 20.1 | 23.6, 18.4, 24.1 | 26.9, 22.5, 25.5 |
| 4x8 | 34.9, 32.0, 33.5 | 26.5, 26.5 | 56.5, 56.9, 60.7 | 55.4, 58.1, 46.8 |
| 8x4 | 81.7, 81.6, 83.5 | 50.0, 52.4, 51.7 | 126, 131, 128 | 88.0, 94.4, 85.0 |
| 8x3 at 50 us | 143, 140 | 122, 122 | 141, 141 | |
| 4x64 (one run) | 752 | 963 | 441 | |

- On 4x64 it took 1,544 before the leader became its group's poller. **It is still slower than before,** and the cause is not known.
- Polling the network eight times as long before yielding made no difference in these runs, and was not kept. The tight loop over counters was not timed by itself.
- A bare prototype took 1.1 to 1.5 us on 1x24, 12 to 14 on 4x8 and 24 to 26 on 8x4, in an earlier series on that machine. So the library still takes nearly twice the roofline.

## Under loss

`forecast` on 4x3 with one host's link losing packets both ways: a step alone took 592 us with no loss, 694 at 0.1% and 1,307 at 1% (one run each, on a busy machine). That is 85% and 45% of the steps, against aims of 90% and half.
On 6x4, in a very noisy spell, 0.1% took it from 623 us to 1,777. Both are from before ranks that wait for their own node, or sleep, ran their loss timers.

Later, on 6x4 and 32 quiet cores, with a firewall rule dropping one host's packets both ways. Mean steps in us, and the share of the steps without loss:

| | No loss, before and after | 0.1% | 1% | Longest step at 1%, ms |
|---|---|---|---|--:|
| The allreduce alone, 873ffc2 | 92, 96 | 102 (92%) | 159 (59%) | 5 |
| The same with the [short path](short-path.md) | 88, 89 | 95 (93%) | 156 (57%) | 4 |
| | 84, 84 | 92 (91%) | 151 (56%) | 18 |
| With computing and halos, 873ffc2 | 600, 575 | 611 (96%) | 1,533 (38%) | 623 |
| The same with the short path and `TCP_RTO_MIN_US` | 597, 571 | 562 | 825 (71%) | 24 |
| | 557 | 561 (99%) | 800 (70%) | |

At 1%, a few stalls of 200 ms or more took half of the time. Their number fits the loss of a probe or of a repair, once the congestion window is too small for another probe.
So a small lane's connection that has lost packets now lowers the kernel's timeout to 12 ms. Kernels before 6.15 cannot, and keep those stalls.

The same layout and losses at the end of this work, in two series. The shares are of the quicker run without loss.

| | No loss | 0.1% | 1% | Longest step at 1%, ms |
|---|---|---|---|---|
| The allreduce alone | 119, 91 | 93 (98%), 98 (93%) | 166 (55%), 202 (**45%**) | 4, 198 |
| With computing and halos | 620, 602 | 613 (98%), 634 (95%) | 840 (72%), 828 (73%) | 8, 23 |

One run misses the aim of half, by a single stall of 198 ms. That fits a repair that was lost before its connection had lowered the kernel's timeout. We did not trace it.

## What went wrong

- An absence first counted for a sixth of its length. A step of 2 ms would then have sent its copies at every call, so it now counts as 100 us.
- With eight ranks to a core every step outlasts the least timeout, and a build with a fixed one was slower than TCP: 488 to 611 us against 411 to 485 on 4x32. The timeout now grows with the crowding.
- The news of a missed datagram waited for a record with no frame, which a busy peer never wrote. Behind a firewall, 5,149 of 18,000 frames were still tried as datagrams.
- Connected sockets, one for each frequent peer, saved 0.5 us a hop on bare sockets, and **all figures after the first rows above include them.** They were taken out again: each was opened at some later moment, so a steady job gained descriptors.
- Grants go one way, so dozens were unacknowledged at each tick, and their copies filled packets that had the small lane's priority. A sender now asks for an acknowledgement after 16.
- **The step has more instructions than before, not fewer.** Callgrind counted 9,300 on 2x1, in a build with little inlining, of which about 2,000 are the cipher's. On one node it counted 3,000 before this work, and no function had over 700.
  Only a second executor for repeated calls would remove most of them, and that was not built.
