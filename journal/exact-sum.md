# A sum that does not depend on the ranks

## The problem

Ocean and ice models want a run on another decomposition to have the same bits, and write their own sums for that (CISM's pull request 78, E3SM's 6456, CICE's 763).
Shoal's fixed order gives the same bits on any layout of the same ranks, but not on another number of them.

## The design

Each rank adds its terms exactly into one long integer, in digits of 32 bits. One allreduce of 71 integers adds those, by any route, and every rank rounds the same integer.

| How a rank adds its terms | 100,000 terms, in us |
|---|--:|
| A plain loop, at `-O2` | 88 to 93 |
| Each term to its three digits | 279 |
| Blocks of 1,024 cut into levels by vector additions, for terms within 2^30 of each other | 62 |
| The same within 2^90, which takes three levels, and within 2^140, which takes four | 71 to 74 |

Those are the best of 300 runs of the arithmetic alone, with AVX2, on a busy machine. A plain loop waits for each addition, so the exact sum is the faster. A loop that the compiler may reorder would beat both.

The usual way to cut levels goes on until nothing is left, and so stores and tests the rest after each. Here one pass over the exponents says beforehand how many are needed, so the rest stays in a register.
The units are counted as integers, so a level holds 52 bits, with none kept back for carries. A block whose terms differ by more than 2^206, or that has an infinity, a NaN or a term below 2^-903, was at first added term by term. Now most go [into bins](#widely-spread-terms).

The allreduce has 568 bytes where a plain one has 8, which shows for short arrays. Sending only the digits in use would take a second allreduce, to agree on them.

The bits were those of exact fractions on 1, 2, 3, 4, 7, 13, 33 and 70 ranks.

## The whole call

The aim is at most twice a plain loop with its allreduce, for 100,000 terms a rank. These are `bench/exact_sum.c`'s times in us, plain then exact, in a release build.
Each is the best of 15 rounds in turn, on a machine with a load of about 400 on 32 cores.

| Terms within | 1 rank | 2 ranks | 2 ranks, again | 2 emulated nodes | Exact over plain |
|---|--:|--:|--:|--:|--:|
| 2^10 | 92, 63 | 94, 73 | 186, 133 | 107, 87 | 0.69 to 0.82 |
| 2^100 | 91, 75 | 92, 78 | 186, 157 | 107, 105 | 0.83 to 0.98 |
| 2^1000 | 91, 702 | 93, 443 | 94, 454 | 107, 530 | 4.8 to 7.7 |

So the aim is met by the levels, and missed where a block goes term by term. With spreads of up to 2^100, 100 terms cost 1.2 to 2.5 times a plain sum, and 10 million 1.1 to 1.8 times.

## Widely spread terms

Such a block now goes into 4,096 bins, one for each sign and exponent, as in Neal's large superaccumulator. A term is then a shift, two masks and one addition to memory, whose carry says when a bin is full.
Every term gets a leading 1, and a vector pass takes back those of zeros and subnormal numbers. Only a block with an infinity or a NaN, and a last one that is not whole, still go term by term.

The arithmetic alone, in us for 100,000 terms, as the best of 300 on a Zen 5. A plain loop takes 58. All rows but the last are from runs in which the core's other thread seemed idle.

| Step, each added to the one before | Within 2^10 | Within 2^200 | Within 2^1000 | The same, a third of them zeros |
|---|--:|--:|--:|--:|
| At first | 45 | 84 | 285 | 279 |
| Bins, with a second pass for the terms that have no leading 1 | 45 | 84 | 122 | 566 |
| Unrolled, with that pass only for subnormal numbers, and AVX-512 for the levels and the exponents | 31 | 50 | 77 | 106 |
| The leading ones taken back by a vector pass, so that 1 subnormal in 500 takes 87 and not 250 | 32 | 50 | 82 | 100 |
| The same code on a busy machine | 39 | 72 | 126 | 143 |

The whole call on 2 ranks of a busy machine, as exact over plain, in three alternating runs:

| 100,000 terms within | Before | After |
|---|---|---|
| 2^10 | 1.68, 1.73, 1.77 | 0.59, 0.88, 0.87 |
| 2^100 | 2.03, 2.09, 1.92 | 0.67, 1.07, 1.07 |
| 2^1000 | 5.99, 6.25, 5.77 | 2.07, 2.14, 2.05 |

A plain loop waits for each addition, so it hardly notices the core's other thread, and the bins do. So the aim of twice is met on a core of one's own, at 1.4, and just missed on a shared one.
Long runs of zeros all go to one bin, and take 2.2 to 3.2 times. Clearing and emptying the bins costs about 5 us, so 2,048 such terms take 6.4 us where they took 4.7, and that is five times a plain loop with no allreduce.
