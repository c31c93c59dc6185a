# The sweeps' worst rows

**Problem.** Each of the three sweeps had a row under 0.9 of the best peer's speed. **None of the three has been mended.**

All figures are **emulated** on the testbed. Unless 32 cores are named, they come from 16 cores of a busy machine, with the variants taking turns in one job.
A series of the same variants on 32 cores was lost to the host's noise.

| Sweep of 72aee824, one run on 32 cores | Geometric mean | Rows under 0.9 |
|---|--:|---|
| 6x4 | 1.50 | Reduce of 8 MiB: 0.83 |
| 6x4 direct | 1.15 | Reduce of 8 KiB: 0.70. All-to-all of 8 MiB: 0.75. Allreduce of 256 KiB: 0.82, and of 8 KiB: 0.86 |
| 1x24 | 1.73 | Allreduce of 8 KiB: 0.81. All-to-all of 256 KiB: 0.88 |

## A reduce of 8 KiB on direct links

Intel MPI's took 62 us, and our *barrier* 60, which was the quickest of all libraries. Our reduce must also be a barrier, since no call may succeed unless all have entered.
That takes 30 packets where a bare reduce takes 5. So 0.9 leaves 9 us to move and add 8 KiB twice, and the promise nearly bounds this row.
The other short broadcasts and reduces lie at 1.03 to 1.06 for the same reason, which keeps the geometric mean far from 1.5.

Frames of up to 8,800 bytes now go as datagrams where packets are jumbo. By itself, in us for lone calls of 8 KiB:

| | Broadcast | Reduce | Allreduce | Allgather | All-to-all |
|---|--:|--:|--:|--:|--:|
| 5x3 direct, by TCP | 103 | 88 | 106 | 85 | 98 |
| As datagrams | 81 | 89 | 104 | 89 | 81 |
| 5x2 at 50 us, by TCP | 178 | 207 | 233 | 164 | 193 |
| As datagrams | 164 | 206 | 246 | 131 | 154 |

With [free receivers](free-receivers.md) too, on 6x4 direct and 32 cores, the reduce took 95 and 100 us against 114 and 125. The allreduces of 8 bytes and 8 KiB gained nothing.

## A reduce of 8 MiB at 2,500 Mbit/s

The link allows 26.8 ms, and Intel MPI takes 29.5. The fixed order keeps every link of ours full both ways. On 3x4 and 5x2 that took 28.3 and 28.8 ms, but on 6x4 35.7.

| ms | Before | Slices of 47 KiB, and not 12 | Credit: 0.7 times for values, and 2 or 3 times for results | Twice the credit for values |
|---|--:|--:|--:|--:|
| 5x2 | 28.8 | | 28.2 | 35.6 |
| 6x1, in a noisy spell | 38.1 | 37.7 | 37.2, 34.3 | |
| 6x2, where the emulated wire is short of cores | 63.7 | 46.0 | 62.5, 61.8 | |

We guessed that 6x4 suffers as 6x2 does. So the model now charges 400 bytes for each slab, which chooses the coarse slices, and results get more credit than values.
**The guess was wrong.** On 6x4 and 32 cores the two together took 36.6 and 37.7 ms, against 35.6 and 34.7 before. They had also lost on 6x1, with 43.3.
A reduce of 256 KiB on 6x4 took 1,401 and 1,421 us against 1,432 and 1,507. The change is in the code, and the row's cause is unknown.

## One node

- A fold now asks for all short rows at once, and shares of a sum are whole cache lines. On 1x16 a lone sum of 8 KiB took 14 and 19 us against 18 and 31, in separate jobs. One of 256 bytes took 11 and 16 against 11 and 10.
- The all-to-all with blocks of 11 KiB has twice the peers' speed on 1x16, at 112 us. There one copy takes 2.7 times as long as two. We could not make its loss on 1x24 appear with 16 cores.

## What did not help

On 4x4 direct.

| Tried | Result |
|---|---|
| Rings of 3 or 4 chunks for long reductions ([a patch](shallow-rings.patch)) | 5 to 11% on a reduce of 8 MiB, and 2 to 5% on an allreduce. Not taken: more slabs would be copied aside, and that memory was not measured |
| Those rings, with receives posted ahead | Another 6 to 8% on the reduce, and nothing on the allreduce |
| One pair of ranks for both directions of a stream | Within 6%, either way |
| One chunk for 256 KiB | Broadcast and reduce 20 to 30% slower, and the allreduce the same |
| Fewer acknowledgements of slabs | Within 4% |
| 9 MB of buffers for resending, against hundreds of page faults a call | 16% quicker to 11% slower, and over a rank's budget |
| Uncached stores from 4 MB | An allgather of just under 8 MiB 27% slower |
