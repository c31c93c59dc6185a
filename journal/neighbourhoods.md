# Why neighbourhood collectives are not plans

Every other collective is a plan. A halo exchange is the one that should not be.

## The problem
A plan keeps the rule that no rank finishes before all have started. The mismatch check, the bound on early messages
and the reuse of shared memory all rest on it. A halo exchange must break it: ranks wait for neighbours only, so on a
ring of n a rank may be n/2 calls ahead of another, and in a directed graph a source may be any number ahead.

A plan is also a pure function of the layout, the rank and the call. A distributed graph is known only in pieces, so no
rank could work out its leader's plan, and the checker could not prove it.

## The options
1. **A plan with a barrier in it.** Right, but every step of a model would wait for the slowest of 32,768 ranks.
2. **A plan without the rule.** It would need credit, early storage and matching of its own: a second mailbox.
3. **The mailbox that exists**, on tags that no wildcard matches, with all of a call's messages as one request
   ([exchange.rs](../crates/engine/src/engine/task/exchange.rs)).

Only the third was built. It adds a collective's manners to plain messages: a failed part, or a block of the wrong
length, closes the group. So a rank three hops from a dead one gets an error that names it.

Measured on one machine with 9 processes, a periodic 3 x 3 grid, the best of 7 batches, in us a step:

| Layout | Block | 4 Irecv, 4 Isend, Waitall | Neighbor_alltoall |
|---|---|---|---|
| 1x9 | 8 B | 3.35 | 2.44 |
| 1x9 | 4 KiB | 7.49 | 6.40 |
| 1x9 | 128 KiB | 132 | 131 |
| 3x3, nodes emulated | 8 B | 17.1 | 15.2 |
| 3x3, nodes emulated | 4 KiB | 17.3 | 15.5 |
| 3x3, nodes emulated | 128 KiB | 145 | 141 |

## Which block is which
On a periodic axis of one or two cells both neighbours are the same rank, and matching in order would swap the blocks.
So a message's label says whether it travels up its axis. Repeated edges of a graph match in order, as the standard
says. Persistent calls each have a communicator of their own, so making one waits for all ranks, and starting one does not.

## Which call is which
At first only lengths were compared, so an allgather that met an alltoall of the same lengths succeeded. A tag for each
call would have turned that into a hang, and a header in the payload would have scattered every buffer. So the kind of
call travels in bits of the tag that matching ignores, and the receiver compares them afterwards.

## What it costs
- Messages between two nodes are not merged, but short ones may [share a packet](bundles.md).
- `reorder` is ignored. Renumbering by layout would make a reduction's bits depend on the layout.

## One packet for each pair of nodes: tried outside the library
A C program passed each block for another node to one rank of its own node, which sent all five as one message to a rank that handed them out.
With 512 bytes on 4x4 and a kernel bridge, that took 27 us an exchange over Shoal's messages, where the plain exchange took 40 and Intel MPI's 44 (emulated, two runs each). A bare program takes 14.

[Bundles](bundles.md) later did this below the engine. As a relay of messages it was not built, for three reasons:
- A rank would wait for others of its node that are not its neighbours. MPI allows that, but [the promises](../docs/promises.md) say otherwise, and a program may rely on them.
- Only the two ends of an edge know its length, even in `MPI_Neighbor_alltoall`. So each edge must tell the relay in every call whether it takes part, or be remembered as long.
- The gain is that of packets at 12 us each. Where they cost a few, the two hops inside the nodes would take most of it.
