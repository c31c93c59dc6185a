# Every bar on the final code

Commit 71ee9c5e against the bars of `bench/testbed/accept`, beside the last release, 534e97cc, and the baseline, da8c0db. [A later commit](#again-at-6013e408-on-a-busy-host) was timed only on a busy host, and [forecast again](spared-leaders.md).

## Method

All figures here are **emulated**, on one machine of 32 cores (AMD EPYC, virtual) that ran nothing else, with release builds.
A script took `accept`'s rows, peers and bars unchanged, and kept the times. In each of three rounds, each row ran under the three commits and then under every peer. `kept` ran on a second machine of the same kind.
Every run passed its program's checks, and none was left out.

The host was busy in the first round of `main`, when the cores waited 267 s for the host's, and in the first row of `kept`, 44 s. In each later round they waited 4 s at most. Most of the low ends below are from those moments.

A figure is the best peer's median time over Shoal's. Its range has Shoal's best and worst run, against that same median. Rows with "at most" divide two of Shoal's own times.
da8c0db lacks calls that `fields` and `uneven` need, and was left out of the longest rows of `kept`. [The plot's times](final-times.json) have every run of its rows, the peer's too.

## main: 4 of 14 hold

| Figure | Bar | Verdict | 71ee9c5e | 534e97cc | da8c0db |
|---|---|---|---|---|---|
| 6x4 with priorities: leg | 1.7 | **missed** | 1.60 (1.40 to 1.67) | 1.66 (1.56 to 1.71) | 1.34 (1.17 to 1.42) |
| Step beside / alone | at most 1.15 | **missed** | 1.28 (1.22 to 1.52) | 1.24 (1.18 to 1.36) | 1.91 (1.86 to 1.91) |
| p99 beside / mean alone | at most 2 | held | 1.87 (1.50 to 3.21) | 1.92 (1.63 to 2.58) | 2.93 (2.89 to 4.88) |
| Step alone | 1.0 | held | 1.05 (1.02 to 1.07) | 1.07 (1.05 to 1.08) | 1.01 (0.89 to 1.05) |
| 6x4: leg | 1.5 | **missed** | 1.23 (1.05 to 1.39) | 1.24 (1.11 to 1.30) | 1.29 (1.13 to 1.29) |
| Uneven nodes: leg | 1.4 | **missed** | 1.31 (0.20 to 1.33) | 1.33 (0.75 to 1.34) | 1.27 (1.04 to 1.27) |
| 6x4 with priorities and land: leg | 2.0 | **missed** | 1.69 (1.66 to 1.71) | 1.42 (1.34 to 1.43) | 1.36 (1.28 to 1.40) |
| 6x4 with land: columns | 1.5 | held | 1.77 (1.77 to 1.77) | 1.03 (1.03 to 1.03) | 1.03 (1.02 to 1.03) |
| 4x8 direct: leg | 1.2 | **missed** | 1.04 (0.73 to 1.04) | 1.04 (0.77 to 1.06) | 0.69 (0.64 to 0.74) |
| p99 beside / mean alone | at most 3 | **missed** | 11.05 (4.91 to 20.35) | 5.19 (2.59 to 19.83) | 3.22 (3.03 to 7.01) |
| 4x8 direct: rows | 1.3 | **missed** | 1.11 (1.07 to 1.13) | 1.17 (1.09 to 1.17) | 0.58 (0.58 to 0.59) |
| Columns | 1.45 | **missed** | 1.33 (1.33 to 1.41) | 1.32 (1.31 to 1.45) | 0.62 (0.58 to 0.65) |
| 4x4 direct: rows | 1.1 | **missed** | 1.01 (0.81 to 1.04) | 1.04 (0.77 to 1.11) | 0.63 (0.56 to 0.63) |
| Columns | 1.1 | held | 1.13 (0.82 to 1.22) | 1.18 (0.83 to 1.20) | 0.70 (0.47 to 0.70) |

## messages: 0 of 12 hold

| Figure | Bar | Verdict | 71ee9c5e | 534e97cc | da8c0db |
|---|---|---|---|---|---|
| 8 fields of 512 B | 5 | **missed** | 3.01 (1.97 to 3.22) | 0.83 (0.57 to 0.88) |  |
| Of 4 KiB | 3 | **missed** | 2.11 (1.21 to 2.23) | 0.97 (0.63 to 1.02) |  |
| A neighbourhood call | 2.5 | **missed** | 1.44 (0.88 to 1.86) | 0.82 (0.60 to 0.93) |  |
| 1x64: least | 1.1 | **missed** | 0.97 (0.96 to 1.07) | 0.29 (0.26 to 0.35) | 0.07 (0.07 to 0.08) |
| 1x16 halos: geometric mean | 1.5 | **missed** | 0.89 (0.71 to 0.97) | 0.94 (0.76 to 1.12) | 0.59 (0.47 to 0.62) |
| Least | 1.0 | **missed** | 0.63 (0.42 to 0.64) | 0.65 (0.42 to 0.72) | 0.34 (0.28 to 0.35) |
| 4x8 halos: geometric mean | 1.1 | **missed** | 0.83 (0.75 to 0.87) | 0.77 (0.69 to 0.78) | 0.81 (0.77 to 0.83) |
| Least | 0.8 | **missed** | 0.64 (0.53 to 0.67) | 0.56 (0.53 to 0.59) | 0.66 (0.62 to 0.69) |
| 6x4 uneven: geometric mean | 1.2 | **missed** | 0.73 (0.65 to 0.75) | 0.83 (0.82 to 0.86) |  |
| Least | 0.9 | **missed** | 0.47 (0.43 to 0.47) | 0.52 (0.48 to 0.56) |  |
| The same on uneven nodes: geometric mean | 1.2 | **missed** | 0.66 (0.55 to 0.67) | 0.75 (0.74 to 0.80) |  |
| Least | 0.9 | **missed** | 0.40 (0.26 to 0.43) | 0.39 (0.34 to 0.47) |  |

## kept: 21 of 21 hold

| Figure | Bar | Verdict | 71ee9c5e | 534e97cc | da8c0db |
|---|---|---|---|---|---|
| 8x3 with priorities: step in overlap / alone | at most 2.1 | held | 1.75 (1.75 to 4.75) | 1.86 (0.76 to 1.86) | 4.53 (4.53 to 5.15) |
| Overlap | 0.9 | held | 1.01 (0.39 to 1.02) | 1.00 (0.40 to 1.01) | 0.96 (0.62 to 0.98) |
| Allreduce | 1.0 | held | 1.10 (0.74 to 1.16) | 1.16 (0.11 to 1.17) | 1.00 (0.66 to 1.06) |
| Transpose | 1.0 | held | 1.02 (0.82 to 1.02) | 1.02 (0.57 to 1.02) | 0.91 (0.62 to 0.93) |
| 8x3: step in overlap / alone | at most 4.3 | held | 4.04 (3.80 to 4.04) | 4.12 (3.83 to 4.27) | 4.33 (4.22 to 4.54) |
| Overlap | 0.93 | held | 0.97 (0.94 to 0.98) | 0.97 (0.97 to 0.98) | 0.95 (0.93 to 0.96) |
| Allreduce | 1.05 | held | 1.14 (1.04 to 1.16) | 1.16 (1.05 to 1.21) | 1.01 (1.00 to 1.01) |
| 1x24 direct: allreduce | 1.65 | held | 2.07 (1.84 to 2.08) | 1.96 (1.57 to 1.99) | 1.65 (1.50 to 1.66) |
| Transpose | 1.0 | held | 1.22 (1.22 to 1.26) | 1.31 (1.16 to 1.31) | 0.52 (0.51 to 0.56) |
| 2x16 direct: allreduce | 1.4 | held | 1.45 (1.43 to 1.51) | 1.41 (1.32 to 1.73) | 0.92 (0.90 to 1.09) |
| Transpose | 1.1 | held | 1.25 (1.23 to 1.26) | 1.28 (1.24 to 1.32) | 0.31 (0.29 to 0.32) |
| 4x8 direct: allreduce | 2.3 | held | 2.97 (2.93 to 3.11) | 3.05 (2.93 to 3.27) | 1.97 (1.92 to 2.11) |
| Transpose | 1.25 | held | 1.27 (1.27 to 1.33) | 1.28 (1.26 to 1.32) | 0.36 (0.34 to 0.37) |
| 8x4 direct: allreduce | 1.8 | held | 1.89 (1.73 to 1.94) | 1.89 (1.81 to 1.90) | 1.58 (1.40 to 1.63) |
| Transpose | 1.2 | held | 1.29 (1.25 to 1.29) | 1.26 (1.18 to 1.28) | 0.47 (0.46 to 0.48) |
| 4x64 direct: allreduce | 1.0 | held | 1.73 (1.66 to 1.74) | 1.66 (1.39 to 1.69) |  |
| Transpose of small blocks | 2.9 | held | 3.61 (3.34 to 3.67) | 3.71 (3.54 to 3.71) |  |
| Of larger blocks | 0.95 | held | 0.99 (0.98 to 1.08) | 1.00 (0.98 to 1.06) |  |
| Six collectives on 6x4 | 1.4 | held | 1.51 (1.48 to 1.51) | 1.50 (1.49 to 1.51) |  |
| On 6x4 direct | 1.1 | held | 1.31 (1.29 to 1.33) | 1.33 (1.30 to 1.36) |  |
| On 1x24 | 1.45 | held | 1.55 (1.50 to 1.69) | 1.60 (1.38 to 1.90) |  |

**No result** from the Intel MPI Benchmarks. One run of `imb`, on a busy host, had not ended after 320 s and was cut off. It usually takes four minutes, and prints only at its end, so which library was slow is not known.

## Beside the release

- **Faster,** with ranges apart: data with land (a leg 1.69 for 1.42, columns 1.77 for 1.03), halos of several fields (3.0 for 0.8), halos on a dense node (0.97 for 0.29). Neighbourhood calls have 1.44 for 0.82, with ranges that touch.
- **Slower,** with ranges apart: a flood of short blocking sends takes 8.8 ms for 3.4, which is [the price of the batches' rule](batches.md#the-price). It is why the uneven exchanges' means fell.
- **Perhaps slower:** the leg with priorities took 3 to 11% longer in each of the three rounds, and the p99 of a step beside a direct transpose was 1.8 times as long in both quiet ones. Neither was traced.
- **No change** in the other legs on data that does not compress, in the pencils, or in `kept`. So the work since the release has not made the main job faster on one quiet machine, unless its data compresses.

## Beyond one machine

| Bar | Figure | Verdict |
|---|---|---|
| 64 real machines, free links: 1.0 | 0.75, and 0.96 for ef8402ef on another set ([measured](beside-peers-on-real-machines.md)) | **missed** |
| The same, slow links: 1.5 | 1.65 (measured) | held |
| 1,600 steps a second at 512x64 with priorities, and the link 85% full | 1,503 and 84% ([simulated](bands.md)) | **missed** |
| Without priorities, and 80% | 1,210 and 86% (simulated) | **missed**; the link's share held |
| At full size: errors within 10 s | 7.9 s ([measured](full-size-restart.md)) | held |
| Stepping with state within 25 s | 50 s | **missed** |
| A transpose at 85% of bare TCP | 23%, and it ended in a false report of a broken link | **missed** |

## What stands in the way

[Pencils and the direct leg](huge-pages.md#huge-pages-from-the-start) pay for pinning small pages, for the guard and for the checksums. [Legs on shaped links](lockstep.md) and [halos](halo-bars.md) have entries of their own.

## Again at 6013e408, on a busy host

This has [merged sends](merged-sends.md), [receipts](receipts.md), [fewer wake-ups](needless-wake-ups.md) and the mended [ledger](quotas.md). `accept main` and `messages` ran with one repeat, under 73dd8bbe and 6013e408 in turn, three times (**emulated**).
**The host was busy throughout:** in a run of 250 to 340 s the cores waited 25 to 580 s for it. So these figures show Shoal on a noisy machine, and do not replace the tables above. Each is over the best peer of its own run, and the verdict is the median's.

| Figure | Bar | Verdict | 6013e408 | 73dd8bbe |
|---|---|---|---|---|
| 6x4 with priorities: leg | 1.7 | **missed** | 1.42, 1.05, 1.43 | 1.35, 1.03, 0.70 |
| Step beside / alone | at most 1.15 | **missed** | 2.11, 2.28, 1.46 | 1.47, 2.64, 6.69 |
| p99 beside / mean alone | at most 2 | **missed** | 11.42, 11.43, 3.62 | 2.77, 12.02, 28.76 |
| Step alone | 1.0 | held | 1.11, 0.85, 1.04 | 1.00, 0.88, 0.94 |
| 6x4: leg | 1.5 | **missed** | 1.05, 1.37, 1.04 | 1.27, 1.04, 1.17 |
| Uneven nodes: leg | 1.4 | **missed** | 0.91, 1.31, 1.44 | 0.33, 0.77, 1.28 |
| With priorities and land: leg | 2.0 | **missed** | 1.74, 1.61, 1.75 | 1.74, 1.63, 1.95 |
| With land: columns | 1.5 | **missed** | 1.38, 1.40, 1.63 | 4.47, 1.67, 1.75 |
| 4x8 direct: leg | 1.2 | **missed** | 0.94, 1.06, 1.17 | 0.26, 1.08, 1.11 |
| p99 beside / mean alone | at most 3 | **missed** | 12.77, 19.14, 7.14 | 23.84, 11.28, 7.15 |
| 4x8 direct: rows | 1.3 | **missed** | 0.98, 1.19, 1.14 | 0.83, 1.25, 1.14 |
| Columns | 1.45 | **missed** | 0.96, 1.20, 1.31 | 0.58, 1.13, 1.26 |
| 4x4 direct: rows | 1.1 | held | 1.19, 1.35, 1.11 | 1.16, 0.92, 0.85 |
| Columns | 1.1 | held | 1.10, 1.16, 0.98 | 1.04, 1.03, 1.04 |
| 8 fields of 512 B | 5 | **missed** | 2.75, 2.80, 2.71 | 2.56, 2.93, 2.44 |
| Of 4 KiB | 3 | **missed** | 1.85, 1.84, 1.98 | 1.63, 2.02, 1.75 |
| A neighbourhood call | 2.5 | **missed** | 1.48, 1.64, 1.50 | 1.54, 1.54, 1.30 |
| 1x64: least | 1.1 | **missed** | 0.85, 0.92, 0.96 | 0.94, 0.98, 1.07 |
| 1x16 halos: mean | 1.5 | **missed** | 1.00, 0.89, 0.91 | 0.92, 0.88, 0.90 |
| Least | 1.0 | **missed** | 0.67, 0.64, 0.63 | 0.69, 0.55, 0.64 |
| 4x8 halos: mean | 1.1 | **missed** | 0.75, 0.90, 0.68 | 0.45, 0.78, 0.96 |
| Least | 0.8 | **missed** | 0.55, 0.68, 0.54 | 0.29, 0.60, 0.81 |
| 6x4 uneven: mean | 1.2 | **missed** | 0.82, 0.89, 1.04 | 0.71, 0.68, 0.69 |
| Least | 0.9 | **missed** | 0.53, 0.64, 0.54 | 0.33, 0.35, 0.34 |
| On uneven nodes: mean | 1.2 | **missed** | 0.80, 0.67, 0.80 | 0.65, 0.68, 0.74 |
| Least | 0.9 | **missed** | 0.58, 0.48, 0.40 | 0.40, 0.40, 0.46 |

Only the uneven exchanges on 6x4 have gained with ranges apart. A leg on 6x4 is no faster. Columns with land had a lower ratio and took longer in each pair: 300, 200 and 171 ms for 162, 169 and 159. That was the host. On a quiet one, in ten runs each in turn, they took 159 to 162 ms at 1345ff66 and 159 to 163 at 73dd8bbe.
There the leg with land took 547, 509, 502, 512 and 505 ms, for 549, 600, 540, 540 and 537: 6% less by the medians.

**`kept` at 1345ff66** ran three times on a quiet host, each with one repeat. All 21 hold by their medians. One run missed the allreduce on 2x16, which had 1.46, 1.22 and 1.68 for a bar of 1.4.
The allreduce on 4x64 had 1.04, 1.31 and 1.55, where 71ee9c5e had 1.66 to 1.74. The two did not run in turn, so that may be a loss. It was not traced, and the change to crowded ranks' sleep is the first suspect.
