# Leaders, radix and the cost model

All figures are emulated on the testbed, at 50 us and 2,500 Mbit/s, on a quiet machine. It drifts by about 10% within
minutes, for the peers as for us.

**One leader or several**, for an 8-byte allreduce, in us:

| Layout | One | Several |
|---|---|---|
| 8x3 | 96, 104 | 92, 95, 102, 110 (three) |
| 6x4 | 91 | 94 (four) |
| 4x64, 9 ranks a core | 405, 498 | 527, 514 (three) |
| 1x8 | 1.5 | 1.2 (everybody reads everybody) |
| 1x24 | 2.7, 2.8 | 3.4, 3.2 |

We expected several leaders to win clearly between nodes. They do not here, since most of a message's cost falls on the
node's one link and not on its sender. So the model lets senders overlap only a quarter of it. Both are kept.

**Radix**, on 16x1: 167 us for one round of 16, 169 for 4x4, 213 for 3x3x2 and 266 for recursive doubling.

**Bursts.** An 8 KiB broadcast on 6x4 took 182 us against Intel MPI's 123, because the model shunned sending five copies
at once. The testbed's shaper lets 96 KB through, as cloud networks do. Start-up now measures whether a link allows
bursts, and the call takes 122 us. The first model subtracted the burst from any message. That chose an exchange for
64 KiB which was 2.8 times slower than the best; a burst helps only what fits in it whole.

**Floating point.** The model first used it. The audit found ranks with different rounding modes breaking a tie between
two radices differently, and hanging. It is now in integers, and a lint keeps it so.

**Fitting.** `bench/choices.py` times every candidate in 25 cells a layout.

| Model | Layouts | Within 10% | Worst |
|---|---|---|---|
| as first written (under `shoal run`) | 5 | 85% | 2.96 |
| trees costed from their deepest node; pipelining credited | 5 | 87% | 1.99 |
| a charge for streams that share a link | 9 | 88% | 2.76 |
| bursts all or nothing; a dearer chunk; no release when everybody reads | 9, of which 8 new | 91% | 1.54 |
| the same, on the five layouts of the next row | 5 | 93% | 1.59 |
| tails overlap; senders hardly do (judged on the times of the row above) | 5 | 97% | 1.18 |
| the same, in a run of its own | 9, all new | 93% | 1.33 |
| reduce-scatter's bytes counted link by link (judged on the times of the row above) | 9 | 95% | 1.27 |

The 1.99 was on 12x2, where the testbed has too few cores for its own links, and packets cost more than start-up
measures. That layout was not tried again. The last nine were 7x3, 10x2, 14x1, 3x7, 1x11, `2,9,4,3`, `5,3,3,2,2,1,1`, and
4x5 and `6,2,5,1,4` cyclic. The 1.27 is an allgather on uneven nodes, whose largest node sends more than the 64 KiB of burst that the model allows.

**Tails.** A 4 KB ordered reduce chose reduce-scatter, at 1.50 times an exchange on 9x2 and 1.59 on 13x1. A 1 MiB broadcast on
13x1 passed over the chain, for 1.38. The model had three errors:

| On 9x2, us | Measured | Predicted before | After |
|---|---|---|---|
| barrier, two leaders: they were taken to halve the cost of messages | 88 | 78 | 88 |
| 4 KB reduce by exchange: all were taken to wait for what only the root receives | 125 | 178 | 125 |
| 4 KB reduce by reduce-scatter: its barrier's messages were free, which hid the same error | 187 | 164 | 165 |

The sources of a broadcast or a reduce return while their data is on its way, and may be one call ahead. So calls in a row pay
half of that tail each. A lone call pays all of it, and the model cannot know which it has. It assumes the loop. The price, in
the testbed's sweep of lone calls, was 212 us against 202 for an 8 KiB reduce on 6x4 (one run each; Intel MPI took 212).

**The 8-byte SUM on 7,1,5,3,2,6, cyclic,** had been seen at 0.82 of Intel MPI, in runs minutes apart. In alternating runs it took
89.9 and 89.9 us against 87.4 and 87.3, which is 0.97. It does take 1 to 6 us longer than a MIN in the same job, and we blamed
the 30 steps that keep the order. That was wrong. Medians of interleaved batches, in us:

| | MIN | SUM | Allgather, 8 B | MIN, 56 B |
|---|---|---|---|---|
| that layout | 82.8, 81.6, 87.0, 88.8 | 88.7, 85.9, 88.0, 92.9 | 87.2, 85.5, 88.0, 92.5 | 82.6, 81.3, 86.6, 88.4 |
| 6x4, cyclic | 83.2 | 83.3 | 83.6 | 83.7 |
| that layout, on a copy of the wire with small packets in buffers of one size | 89.4, 86.2 | 90.2, 86.1 | 89.2, 85.6 | 90.0, 85.9 |

Leaving out the combining steps altogether gained nothing, nor did lining the values up for one fold. What costs is that nodes send
messages of *different sizes*. The testbed's wire allocates a packet on one thread and frees it on another, and `perf` found it
seven times as long in the allocator. Padding the messages would please only the emulator, so the plan stays as it is.

**Large ordered reductions** are bound by the values that must cross links. On 8x3 every node holds two, so reduce-scatter sends the
buffer twice, for 0.52 of a peer that ignores the order. Completing each subtree of four ranks on one node first would take 11
transfers of the buffer among 8 links, so at best 1.4 times the peer's time. That is reckoned, and was not built.
In a later run Shoal took 56.5 ms there and Intel MPI 29.7.

## On fast links

On the testbed's `--direct` the model chose badly. It took two rounds of radix 2 on 4x8, where one of radix 4 was 1.7 times as fast. The table gives the
chosen time over the best, as a geometric mean of 25 cells. Each row was judged on the same measurements, and the last five layouts were timed after the first six had suggested the changes.

| Model | 16x1 | 2x16 | 4x8 | 6x4 | 8x3 | 7,1,5,3 | 10x3 | 3x7 | 5x6 | 6x4 | 2,9,4,3 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| as it was | 1.02 | 1.08 | 1.36 | 1.13 | 1.21 | 1.30 | 1.04 | 1.09 | 1.21 | 1.20 | 1.19 |
| an interface takes at most half a hop over a message | 1.02 | 1.08 | 1.10 | 1.06 | 1.06 | 1.22 | 1.04 | 1.08 | 1.07 | 1.15 | 1.09 |
| and a socket's bytes cost four times what the gauge reads | 1.02 | 1.05 | 1.07 | 1.05 | 1.04 | 1.18 | 1.01 | 1.07 | 1.07 | 1.11 | 1.06 |
| **a third of a hop, and no round is shorter than a message** | 1.02 | 1.09 | 1.11 | 1.03 | 1.06 | 1.20 | 1.02 | 1.06 | 1.08 | 1.03 | 1.07 |

The last row, and the last five columns, were judged with slices cut at 176 KiB. On four layouts of the wire nothing moved by more than 0.002. A charge for
folding a reduction's first slice helped 2x16, but hurt 8x3 on the wire, and was left out. The worst cells that remain, 1.4 to 2.6, are all-to-alls
of 32 to 64 KiB blocks that are packed.

**Smaller slices were a wrong guess.** Cut at 176 KiB to stay in the cache, calls of 8 MiB on 6x4 changed by 5% or less. A broadcast by chain did gain, from 6.3 ms to 5.1,
but the model does not choose it there. Nor does it choose the ring for an allgather of 8 MiB, which took 4.8 ms against 5.7 to 6.6.

**The sweep on `--direct` 6x4 still misses its bar** of 1.3, with no row under 0.9. Against the best peer it gave 1.19, 1.17 and 1.06 in three series, and
the build before gave 1.23, 1.34 and 1.12. Its 16 small rows move together by a quarter from run to run, for the peers too, so three runs settle
little. In ten alternating runs a broadcast of 8 B took 58 us before and 56 now, against Intel MPI's 62, and a reduce of 8 KiB 69 and 68 against 55. The one round that
is a fifth quicker in a loop gains nothing in a lone call. Small rooted calls stay at 0.6 to 1.1, since every node must hear from all, where a peer's sends one message.
The large rows that lost did gain, from [uncached stores](one-copy-or-two.md#decided): the allgather of 8 MiB went from 0.55 to 0.79 of the best peer's speed to 0.74 to 1.06, and the
all-to-all from 0.85 to 0.89 to 0.96 to 1.09. On the wire, one run gave 1.57 and no row under 1.02.
