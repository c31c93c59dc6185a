# Few connections, small tables, and what a commit and an agree still cost

**Problem.** A long allgatherv had only a plan from each node to every other, which [flooded a cluster](full-size-restart.md#on-1024-nodes-the-keepers-flooded-the-links) of 1,024 nodes. The keepers worked round that, and a program's own calls could not.
Three aims were missed too: a restore's memory, a commit's cost and an agree's time.

## Long allgathers

| Option | Verdict |
|---|---|
| A ring | Not built. It has two peers, but 1,023 hops, each of which waits for a core where ranks share them |
| Chunks that lie end to end, as the keepers cut them | Not built. A chunk then comes from few nodes, and is a broadcast |
| **An exchange for each [chunk](../crates/plan/src/algorithms/chunked.rs), which has a fraction of every node's data** | Chosen. Each chunk is a barrier, and so needs no credit |

It is a variant of `exchange`, since a new name would give every fault seed another run. Above 256 nodes, an allgather between all pairs is chosen only by name.

Counted with the planner, for one node of 1,024. Times are **predicted**, at 200 Gbit/s, and none was measured.

| Call | Connections before | Now | Before, ms | Now |
|---|--:|--:|--:|--:|
| Allgatherv of 50 B a rank, 32 ranks a node | About 2,000 | 28 to 62 | 3.0 | 0.6 |
| The same with 192 | The same | 28 to 62 | 4.8 | 3.5 |
| One rank has 900 KB | The same | 10 to 28 | 37 | 1.7 |
| Allgather of the lengths, 192 | The same | 28 to 62 | 2.9 | 0.6 |

The census of a resilient start and restore found two more, with 192 ranks a node:

- **A broadcast of over 64 KiB,** such as a long environment, took 2,060 connections. The exchange refused it for room that only a reduction needs. It now serves up to about 200 KB.
- **An allreduce of over 64 KiB** took 2,035: the names of the files that set-ups have changed, and the survey of links. The loop now reduces its tables in pieces of 16 KiB.

A longer broadcast or allreduce still connects all pairs, and is then quickest by the model. A commit's copies go to one node, beside a barrier of radix 8 (read).

**Evidence.** The checker proves every variant on 1 to 70 ranks, of which 49 to 70 were run only for allgatherv, and the chosen ones on 263 nodes. 2,000 fault seeds passed with the variant forced and half of all calls long allgathers, and 2,000 plain mixed ones.
On real processes, 24 uneven calls of megabytes on each of two layouts were exact.

## A restore among 196,608 ranks

An allreduce's scratch had a row for each level of the order's tree, or 19, though an operation that is free of order uses two.

| Peak heap of the tables, the plans and their scratch, by the production code in one process | KiB |
|---|--:|
| The labels' allreduce alone, [before](listed-counts.md#what-is-still-over) | 644 |
| All of them, with pieces of 16 KiB alone | 491 |
| With two rows alone | 252 |
| With both | **218 to 225** |

So the aim of 256 holds, **unless the set-up writes files on many ranks.** Each rank still gathers a word for each such file, and keeps a map of them.

## Pencil columns

Still **98,112 connections a node**, where the aim is 4,096, and [a test](../crates/plan/tests/connections.rs) now keeps that from growing. Every [known way](listed-counts.md#pencil-columns) sends each byte 2.6 times, or through a third process. Neither is worth it unless a real card refuses so many.

## A commit of 100 MB a rank

Nothing was changed, and the aim of 0.1 s is **missed**. In six measured runs on quiet cores, a later commit stalled for 17 to 39 ms, and its next 300 steps lost 19 to 138 ms more, usually 60 to 110.

| Where it goes | ms |
|---|--:|
| The stall: one copy with its checksum, and the check of the ward's | About 20 |
| In each of about 135 steps, the first call waits 120 us for the service thread to give up the engine | 16 |
| Halos take 110 us longer, and two allreduces 155 us | 36 |
| The proof looks at the arrays twice, after a job's first three commits and some later ones | 17 to 35 |
| Single steps of 4 to 25 ms, not traced | 0 to 40 |

The first two commits of a pass stall for about 200 ms, most likely for new pages. The profile shows that this model's state is coded and decoded on its way, so it does compress, which the aim assumes it does not.
Not tried: a caller that yields for the lock before it sleeps, and no bulk work in waits while the service thread has time for it.

## An agree on 256 nodes

Emulated nodes of one rank on 16 cores, release builds, medians of 30 calls in alternating runs. A profile gave the agents 28% of the cores, and nearly all the rest to ranks that waited awake.
Now a rank that shares its core sleeps at once if it waits only for the agents. And an agent finds its lease by selection, since sorting took 6% of its time. The two were timed only together. The protocol is untouched.

| Nodes | Before, ms | Now | An allreduce |
|--:|---|---|---|
| 16 | 1.30, 0.94, 1.07 | 1.22, 1.16, 1.20 | 0.15 |
| 64 | 6.7, 7.8, 6.9 | 4.6, 4.5, 4.6 | 0.7 to 1.1 |
| 256 | 33.5, 35.6, 32.7, 31.2, 35.6, 38.4, 33.4 | 27.1, 25.2, 26.4, **32.9**, 30.5, 32.4, 26.7 | 3.9 to 7.3 |

**The aim of four allreduces is missed, at 4.1 to 6.8.** The old code takes 4.9 to 9.0: its 4.4 came of a slow allreduce in a draft build. The agents alone need about 0.7 ms each, which is 11 ms of all 16 cores, and no function has over 5% of that.

Keeping the service thread from lingering too gave 33.0, 28.7 and 26.6, which is no gain, and was dropped. The rows for 16 and 64 nodes have that line in.

## One file for each node

Not built. A [rescue](last-checkpoint.md) sends no message, and either holder may write an image, so it rests on a name for each rank.
