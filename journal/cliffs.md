# Three calls that cost far more than a plainer way

Times are processor seconds of the busiest rank on a crowded machine, taken in turn with 0.1.0. Each case meets only its own change.

| Case | Plainer way | 0.1.0 | Now |
|---|---|---|---|
| 50,000 posted receives, each with its own tag | 0.05 to 0.06 | 9 to 21 | 0.65 to 0.70 |
| Alltoall of 2,000 columns of 2,000 doubles, 4 ranks, single copy | 0.03 to 0.04 | 2.2 to 3.9 | 0.022 to 0.028 |
| A user's sum over 600 columns of 4,000 doubles | 0.07 to 0.12 | 3.4 to 5.0 | 0.15 to 0.25 |

## Many tags
Each answer to an ask read all posted receives, and each completed transfer read all transfers. Now the first looks among the
filed patterns, and the second stops at the last transfer that has its data. The two were not timed apart.

The profile is now flat, but each message beyond the credit still costs an ask and a rendezvous. Asking only for the oldest
receives while credit flows might cure that, and was not tried. Transfers that complete in reverse still read all earlier ones.
The first test allowed 15 times the cost of one tag, and fails, so it is a known issue. A second holds the growth with the count.

## Columns in a node
A buffer too large for a packed copy was read through the kernel word by word. Now, if its gaps would make a read cost eight times
its bytes, the posting tells readers to use the copy fallback, and the owner packs each frame. The ratio is an estimate.
A larger packed copy would break the bound on memory, and agreeing on another plan would cost every call a step. Neither was built.

## A user's operation on columns
Each piece got two fresh arrays, which span the whole matrix. The call now keeps them. For a matrix of 7,812 pages, a rank took
over 450,000 page faults, and now takes fewer than 47,000. A persistent request keeps the arrays until it is freed.
