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
node's one link and not on its sender. So the model lets no more than two senders overlap. Both are kept.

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

The 1.99 was on 12x2, where the testbed has too few cores for its own links, and packets cost more than start-up
measures. That layout was not tried again. The figures for the final model are in [speed.md](speed.md).
