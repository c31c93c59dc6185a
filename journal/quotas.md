# Where a leg on shaped links goes, and quotas of slabs

**Problem.** The legs on shaped links miss their bars, and are no faster than 534e97cc's. A bare prototype with quotas set by hand had reached them on 4x3.

**Result: one bug mended, and every bar still missed.** Compressed frames were booked at their full length. Quotas gain up to 8% but were not adopted. [The trial's switches](quotas.patch) are against 46e17abd.

All figures are **emulated** with `--tuned`, 50 us and 2,500 Mbit/s. Those of 6x4 are release builds of the trial on 32 cores, and "before" is the same binary with the mends switched off.
A *marked* leg is from a copy of `forecast` that times each phase and runs the settings in turn within one job. Its stencil compiles to 170 us, and `forecast`'s to about 250.

## Where the time goes

Medians of three to seven marked legs. Phases are in us along the critical path, and the rest in ms. *Left* is the wait after the last step.

| | Computing | Skew | Halo | Allreduce | Step | Steps beside | Left | Leg | The link needs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6x4 alone | 176 | 71 | 170 | 81 | 489 | | | 294 | 79 |
| With priorities | 169 | 87 | 216 | 122 | 587 | 569 | 0 | 398 | 347 |
| Without, in slabs of 28 KB | 164 | 189 | 384 | 248 | 978 | 433 | 0 | 509 | 347 |
| 7,1,5,3,2,6, cyclic | 159 | 105 | 357 | 122 | 745 | 500 | 103 | 477 | about 426 |
| With land, before | 172 | 84 | 175 | 109 | 536 | 600 | **138** | 475 | about 337 |

With priorities and on uneven nodes the link is nearly nine tenths full, so at most an eighth is left to gain. Without them steps are slow, since each waits for the fullest port. With land the link was idle.

## The bug

A frame is booked before it is written, and the difference was to be settled later. But the next booking, usually of nothing, dropped a negative balance. So beside steps, compression saved no time at all.
[The ledger](../crates/engine/src/pacing/ledger.rs) now keeps the balance, and the credit window grows as frames shrink. Those two were not timed apart.

| 6x4 with priorities and 40 MiB of `ocean`, which shrinks 1.7 times where spectra shrink 1.1; ms | Before | After |
|---|---|---|
| Marked, five legs: median (best, worst) | 475 (471, 482) | **430** (425, 440) |
| Irregular steps; uneven load; no allreduce. Medians of three, not tuned for | 473; 473; 439 | 450; 456; 433 |
| `forecast`, three runs in turn. Intel MPI took 890, 860 and 945 | 517, 511, 519 | **523**, 503, 500 |

So the marked leg gains 9%, but `forecast`'s only 3%, with ranges that overlap: 1.77 times Intel MPI's speed, where the bar is 2.0. About 100 ms are still left after its last step.
A node's first rank carries two of five peers, and seems to have no time to code more. With carriers in turn (`rotating()` in `Remote::new`) the marked leg took **402** (400, 410).
That is not adopted: both series on noise that would have checked it ran out of time while the host stole a fifth of the cores, and [an earlier search](even-pace.md) saw it lose 8 ms there.
In a draft build it lost nothing on 6x2, 3x4 or 5,1,4,2: medians of five to nine legs were 0.96 to 1.01 of those before. It is the next thing to try, with `kept` and the counts of connections.

## What the prototype does

It sends the same bytes to each port in every step, and just enough to end with the last step. The library's clock lets a node send whatever its waits admit, so ports get unequal shares, and a longer wait admits more.
The trial let a slab go only once its index was under the step's number times a quota, with one slab in the halo's wait and the rest in the allreduce's.

| Marked leg, ms; quotas set by hand | The clock | A quota | With one slab after the halos |
|---|--:|--:|--:|
| 6x4 with priorities, on a busy host | 398 | 383 | 384 to 390 |
| 6x4 without, one round of 28 KB slabs a step | 509 | 481 | **466** |
| 4x3 without; a draft build on a busy machine | 244 | 230 | 221 |
| 7,1,5,3,2,6, on a busy host | 560 | 730 | 676 |

The library's leg with a quota is thus about 1.36 times a peer's 633 ms, and not 1.5. On 4x3 the prototype took 195 ms where the library took 255, and with priorities 180 against 232 (best 195). It needs GFNI, so it has still not run on 6x4.

**Not adopted.** The gain needs every node to hold the same quota, and that quota to match the leg's length, which the library does not know. One of 6 slabs for 4.9 gave 233 ms for 221 on 4x3. Agreeing on one is [lockstep](lockstep.md) again.

## What else failed

| Marked legs, ms | As it is | Changed | Why not |
|---|---|---|---|
| Slabs in strict order, without priorities: irregular steps; uneven load | 473; 454 | 456; 447 | |
| The same with no allreduce; on uneven nodes | 385; 477 | 394; **516** | The order starves the link |
| Credit for one computation, not three, on 4x3: without priorities; with | 244; 180 | 227; **205** | The library cannot tell which switch it has |
| Booking all of the link's rate: 6x4 with priorities; uneven nodes | 398; 560 | 391; **604** | The queue at the largest node |

## Two losses since the release

**The leg with priorities was not shown to be slower.** In turn, 534e97cc took 415, 450 and 455 ms, and the trial 430, 445 and 488. In the last run its steps alone were disturbed too. Pacing's rules had not changed.

**The p99 beside a direct transpose is only partly traced.** It is the twelfth longest of 1,200 steps, and six are always long: each leg's first has the guard's pass, and its last the final wait.
That pacing stops after a wait of 2 ms was a wrong guess: with that switched off, the p99 on 4x4 was 3.3 and 4.1 ms, against 1.6 and 5.0.
A trace showed the service thread taking a computing rank's core for 3 to 5 ms after a long wait, which then lengthens the others' waits. The takeover alarm had run down while the caller still had free leaves, so a pass beside a large collective now spends those.
On 4x8, four runs in turn had 2, 2, 1 and 2 takeovers before, and 1 each after. The p99 was 6.2, 4.9, 3.2 and 3.8 ms before, and 4.6, 3.5, 1.0 and 4.2 after, for a step alone of 0.44. **That is no proven gain,** and the other long steps are unexplained.
