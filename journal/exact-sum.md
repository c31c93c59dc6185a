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

The bits were those of exact fractions on 1, 2, 3, 4, 7, 13, 33 and 70 ranks. `tests/run exact-sums`, which tries every number up to 70, and `bench/exact_sum.c`, which times the whole call, have not been run.
