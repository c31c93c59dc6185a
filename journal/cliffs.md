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
The first test allowed 15 times the cost of one tag, and failed until the second search below. A second holds the growth with the count.

## Columns in a node
A buffer too large for a packed copy was read through the kernel word by word. Now, if its gaps would make a read cost eight times
its bytes, the posting tells readers to use the copy fallback, and the owner packs each frame. The ratio is an estimate.
A larger packed copy would break the bound on memory, and agreeing on another plan would cost every call a step. Neither was built.

## A user's operation on columns
Each piece got two fresh arrays, which span the whole matrix. The call now keeps them. For a matrix of 7,812 pages, a rank took
over 450,000 page faults, and now takes fewer than 47,000. A persistent request keeps the arrays until it is freed.

## A second search
About 55 patterns of calls in C, Fortran and Python were timed at one size and at ten times that. These grew far more than tenfold, or lost badly to Open MPI. Measured on 1x4, in ms, one run each:

| Case | Before | Now | Open MPI | Cause |
|---|--:|--:|--:|---|
| 30,000 posted receives, each with its own tag | 101 | 36 | 1,196 | An ask for each message. Now only [stuck senders](floods.md) are asked, and the test above passes |
| Cancelling 30,000 receives that a message has passed over | 3,167 | 69 | 21 | Each searched every filed list |
| 4,000 probes past 4,000 unexpected messages | 176 | 6.7 | 41 | No index by tag. One is now made when a search has passed 64 |
| 20,000 unexpected messages, received in reverse | 923 | 135 | 1,635 | The same |
| An indexed type of 2 million blocks | 1,049 | 444 | 255 | Divisions and a call for each block |
| 1,000 halos of 3,000 indexed values | 197 | 137 | 37 | The same, and a walk for the bounds in each call |

An allreduce on Fortran sections of 128 MB took 401 ms on 1x4, against 54 on whole arrays, mostly in page faults on fresh copies. A long one now works on the sections where they lie, as a nonblocking one does. It takes 82 ms against 69, or 141 ms on every other element.
30,000 pending synchronous sends take 50 us each between nodes, twice Open MPI's time. Attributes on one communicator cost their square, as in Open MPI: 0.1 s for 10,000.

## Indexed halos
A walk branches on the size and count of each part, and in an indexed type those are random. A shape of short runs that is used a second time
now gets [a list of its values' offsets](../crates/os/src/scatter/index.rs), which is no larger than its parts.
An exchange of 3,000 indexed doubles on 1x4 fell from 52.8 to 19.4 us (measured, medians of three). Packing by hand takes 10.7 to 12.1, and the type takes 93 under Open MPI.
