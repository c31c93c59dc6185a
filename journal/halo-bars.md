# Halos against their targets

## Fortran and Python
A halo with four neighbours, in us, three runs in turn on 16 cores of a busy machine. 4x4 is emulated on a kernel bridge. Shoal is 63481701; plain messages have not changed since.

| | Shoal | Peer | Speed, by medians |
|---|--:|--:|--:|
| `use mpi`, 1x16, 8 B | 3.3, 3.0, 4.0 | Intel MPI: 3.0, 3.1, 3.3 | 0.94 |
| 4 KiB | 9.1, 8.6, 8.4 | 9.7, 10.3, 9.8 | 1.13 |
| 4x4, 8 B | 42, 41, 46 | 42, 54, 49 | 1.18 |
| 4 KiB | 68, 64, 72 | 57, 60, 58 | 0.86 |
| mpi4py, 1x16, 8 B | 17.1, 15.3, 19.0 | Open MPI: 15.2, 18.4, 14.9 | 0.89 |
| 32 KiB | 47, 44, 49 | Intel MPI: 51, 52, 47 | 1.07 |
| 4x4, 8 B | 59, 68, 63 | Intel MPI: 60, 58, 61 | 0.95 |
| 32 KiB | 198, 230, 196 | 173, 172, 161 | 0.87 |

The target is 1.0 in every row, and **five of eight miss it**. The ratios are about those from C, so the bindings are no longer the cause.
Open MPI's wheel has no Fortran. Intel MPI's rows for mpi4py are from the series a minute earlier; in this one it took 57 to 129 and 183 to 200 on 4x4.
All use the same wheel of mpi4py, Shoal through MPICH's ABI. A first series gave Shoal 23 us for 8 bytes: it had the tests' mpi4py, which is built without optimisation.

## The budgets
[The tests](../tests/suite/messages/halo_budgets.rs) count one rank's exchange with four neighbours whose messages have come. Each takes the least of 200 exchanges, since scheduling can only add to one.

| | Inside a node | Between nodes | Budgets |
|---|--:|--:|--:|
| Instructions, 8 B | 9,083 | 21,718 by datagram, 31,500 by TCP | 10,500; 37,000 |
| Writes and mappings | 0 | 4 | 0; 4 |
| Copies of each message at each end, 16 KiB | 1 | 1 | 1; 1 |

8c0cde75 takes 10,873 inside a node, and fails. The count is above [8,470](request-path.md), partly since valgrind is so slow that the service thread takes the lock, which ends its bias. Only copies by `memcpy` are seen, and not those that sum or store round the cache.
Counting the median, or all system calls, would have depended on the load.

## What stands in the way of each target

| Target | Now | Measured cause |
|---|--:|---|
| 8 fields of 512 B: 5. Of 4 KiB: 3 | 2.6, 2.0 | [The alarm](batches.md#what-each-part-gains) is 45 of 140 us. Without it the rows would have 3.8 and 2.4. The rest is the sends, and the path of 64 requests |
| A neighbourhood call: 2.5 | 1.5 | [The library's work between a read and the next send](bundles.md#what-is-left) |
| 8 B inside a node: 2,500 instructions | 8,470 | The listing below has no large item |
| Long halos: 0.8 between nodes, 1.0 inside | 0.6 | The guard's passes and the copy for resending: see [inside](long-halos.md) and [between](with-the-rts.md) |
| 64 ranks a node: 1.1 | 0.98 | At 32 KiB the library is [within 9% of the bare exchange](buffer-pool.md), whose two copies are the limit |
| Few neighbours: 0.9 | 0.5 | [Plain messages after a sum have 0.66](uneven.md#a-sparse-call-that-plans-nothing) |
| A flood of blocking sends, 6x4: 0.9 | 0.4 to 0.5 | The receiver, below |
| A put and flush: 0.9 | 0.58 to 0.71 | 400 instructions, of which the copy is 20. Finding the window twice takes 54, entering twice 60, the epoch and the place 100, and the evidence of membership 25 and a fence |

**Instructions.** Callgrind's counts for one exchange, by the chain of inlined functions. We looked for items to remove, and changed none.

| Four receives | | Four sends | | The wait | |
|---|--:|---|--:|---|--:|
| Entry and arguments | 400 | Entry and arguments | 420 | Handles and statuses | 940 |
| Lock, record and leaving | 470 | Lock, record and leaving | 400 | Results | 490 |
| Handle | 230 | Outbox, number and header | 680 | Polling and reading the rings | 1,020 |
| Request and posting | 490 | The ring | 690 | Routing, matching, credit and copy | 1,410 |

Bounds, overflow and generation checks are spread through all of them. Only a design with one record for each request and each peer would halve it, and [that was weighed](request-path.md#what-stands-in-the-way).

**Floods.** 20 senders each make 400 writes in both libraries. Open MPI's flood takes 4.3 to 4.7 ms, which is just those writes, and Intel MPI's 10 to 12. Shoal's takes 8.6 to 12.8.
On 4x4, with 12 senders, Shoal and Open MPI both take 4.7 to 4.8. There Shoal's receiver makes 196 reads and 24 writes for a flood, and Open MPI's 104 and 4. Reading is 39% of its time, and the library's own code 20%.
So with 20 senders the receiver is the limit. [Holding blocking sends](batches.md#the-price) would mend it, but only a nonblocking send may be held.

## Patterns from other libraries' reports
Each is timed beside a plainer way to do the same. Receives in another order, short synchronous sends and communicators of one rank are within their bounds. [Four are not](../tests/known/four_patterns_are_slow):

| Pattern | Over its control | Bound | Cause |
|---|--:|--:|---|
| A short gatherv on one node | 4 to 5 | 3 | Two meetings on the bulk lane, where a gather has one on the short path |
| A barrier of one rank | 14, from 35 | 10 | Its plan has no strand, which the short path refused. Now it takes 90 ns and not 215: the lock, the record and the signature |
| Broadcasts in a row | 110 | | The root waits until all have entered |
| An independent write with holes | 36 | 6 | A system call for each run. Not worked on |
