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
The units are counted as integers, so a level holds 52 bits, with none kept back for carries. A block whose terms differ by more than 2^206, or that has an infinity, a NaN or a term below 2^-903, is added term by term.

The allreduce has 568 bytes where a plain one has 8, which shows for short arrays. Sending only the digits in use would take a second allreduce, to agree on them.

The bits were those of exact fractions on 1, 2, 3, 4, 7, 13, 33 and 70 ranks. `tests/run exact-sums`, which tries every number up to 70, has not been run.

## The whole call

The aim is at most twice a plain loop with its allreduce, for 100,000 terms a rank. These are `bench/exact_sum.c`'s times in us, plain then exact, in a release build.
Each is the best of 15 rounds in turn, on a machine with a load of about 400 on 32 cores.

| Terms within | 1 rank | 2 ranks | 2 ranks, again | 2 emulated nodes | Exact over plain |
|---|--:|--:|--:|--:|--:|
| 2^10 | 92, 63 | 94, 73 | 186, 133 | 107, 87 | 0.69 to 0.82 |
| 2^100 | 91, 75 | 92, 78 | 186, 157 | 107, 105 | 0.83 to 0.98 |
| 2^1000 | 91, 702 | 93, 443 | 94, 454 | 107, 530 | 4.8 to 7.7 |

So the aim is met by the levels, and missed where a block goes term by term. With spreads of up to 2^100, 100 terms cost 1.2 to 2.5 times a plain sum, and 10 million 1.1 to 1.8 times.
