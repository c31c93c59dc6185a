# Splits, tables and plans among 196,608 ranks

A rank may hold 4 MiB, which at 1,024 nodes of 192 is 21 bytes for each other rank.

## Making communicators

A split gathered 24 bytes for each rank: 4.5 MiB. Sizes here are calculated.

| Call | Now | Not chosen |
|---|---|---|
| `MPI_Comm_split`, `MPI_Comm_split_type` | 8 bytes a rank, 1.5 MiB, freed before the group is built. A key of over 32 bits, which only Rust can give, costs a second gather | A sort among the nodes, or one copy in shared memory. Either needs a new kind of plan, to save milliseconds once |
| `MPI_Cart_create`, `MPI_Cart_sub` | A barrier. The signature covers the arguments, and the members follow from them | |
| `MPI_Comm_create` | One sum of 8 bytes. Each member adds a hash of its group and itself, and takes away that of its group and the next member | Only if the sum is not zero is everything gathered, to name the culprit |

A group's tables were compressed, but each was first built in full, and sorted. Regular ones are now compressed as they are made.

## Plans on scattered ranks

If ranks are placed at random, the last step of an ordered sum combines a value for nearly every rank, and each rank had a step for each. An allgather had a copy for each.

| Option | Why not, or why |
|---|---|
| Write the steps out afresh in each call | No memory, but slower than running them |
| A step that reads the layout's table | One more kind of step for the engine, the checker and the forecast. Every rank still does all the work |
| **The node's ranks each take an aligned range, and meet once more** | Chosen. It is made of ordinary steps, and a rank's part grows with the nodes |

The first version also divided the work at the root of a tree, which needs the result before its last round. The checker caught the wrong sum.

## Start-up was left alone

A rank's processor time in `MPI_Init` was 17 ms on 100x1, and 59 on 800x1 (measured once, at a load of about 400). A profile of the larger run has 38% in heartbeats, which go on for as long as the crowded machine
takes to start everybody. Much of the rest is each node's leader getting every node's record from the launcher, one round trip each.

That is one rank's work on each node, and grows with the nodes. At 1,024x192 it is about 3,000 gets. One node could pack all records into fewer values, but at that size they fill their values already.
So that would help only jobs of small nodes, and cost every job a barrier.
