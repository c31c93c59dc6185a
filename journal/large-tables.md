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

## Regular colours, keys and sizes are worked out

That left a split with 8 bytes for each rank. A window gathered 24 and then 8 more, and kept the 24 if its parts differed.

| Option | Why not, or why |
|---|---|
| Each node sends its first two values, and a gather follows if any rank is off that line | The rows of a grid end inside nodes, so most splits would gather |
| Sum a sketch of the second differences, and decode it | One allreduce, but of about 150 KB, and right only with high probability |
| **Each allreduce finds the first wrong guess in each of up to 1,024 segments** | Chosen, and the only one built. It is exact, and a round has 8 KiB a word |

It applies from 4,097 ranks on. Rows and columns take five to seven rounds. A word with over four progressions in a segment, such as `rank % 4`, is gathered after nine, at 4 bytes a rank.
On 43x100, three splits and a window with unequal parts were exact (emulated, once each). The time of one split was not measured.

## Groups are built from ranges

A shrink passed over all ranks six times in each rank. Among 196,608 simulated ranks that was never finished. Where nodes are filled one after another, it now takes time for each node.
Cyclic and random placements still take time for each rank. The same simulation found that each check of a node's reach passed over all processes, which was 40% of its profile during a stall.

## Start-up

On 600x1, 46% of the processor time was heartbeats, which go on for as long as a crowded machine takes to start everybody. A quarter was each leader getting every record from the launcher, one round trip each.
Packing the records on one node would cost every job a barrier. Instead `shoal run` now lists 4 KB of them at a time. Other launchers are asked as before.

| **Measured** once each, on 32 cores of a machine that was slow that day | Before | Now |
|---|--:|--:|
| A rank's processor time in `MPI_Init` on 1000x1, ms | 94 | 51 |
| That whole job, s | 9.2 | 5.7 |
| The whole job on 2000x1, processor seconds | 717 | 611, and a healthy node was taken for paused |

So **a rank still costs several times as much on 2,000 emulated nodes as on 1,000.** Their agents alone need more than 32 cores. On real machines each node has cores of its own, and its leader's work grows with the job.
A leader holds about 80 bytes for each rank until it has written the directory (calculated), and the heap is now trimmed after that.
