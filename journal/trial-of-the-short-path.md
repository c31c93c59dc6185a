# A trial of the node's pool and the short path of requests

A model that wrote none of that code read [the pool](buffer-pool.md), the short ways into `MPI_Isend`, `MPI_Irecv` and `MPI_Waitall`, the short flush and Fortran's first tests.
It then ran C programs against an unoptimized build, with up to 16 ranks on two cores. It found no fault.

| Tried | On |
|---|---|
| All pairs trade 1 to 6 messages of random sizes up to 128 KiB, some synchronous, with late receives and wildcard tags. Every byte and status is checked | 1x2, 1x16, 2x4; 1x8 without single copy; three threads on 1x4 and 2x2 |
| One list has persistent, null, cancelled, truncated and generalized requests, a barrier or a duplication. A handle is listed twice, a communicator is freed first, and arguments are invalid | 1x1, 1x4, 2x2 |
| A rank is stopped or killed with 60 KB messages from all others on their way, and the rest go on trading | 1x8, 1x16 |
| All send to all on 24 communicators while half of the ranks are stopped, which is meant to drain the pool | 1x4, 1x16 |
| Puts, gets and tickets between flushes of other targets, in allocated and created windows | 1x4, 2x2, 3,1 |
| A loop of gets and flushes whose target is killed or stopped. The error came at once and after 8.7 s, where it had taken 8.8 | 1x2 |

The changed tests of shared memory are as strict as before, and none depends on timing. One, of 256 processes, now spins where it would have failed if a frame were lost.

**Not tried:** nodes of over 16 ranks, and so shared rings; a rank killed in the middle of a frame that goes in pieces; Fortran, whose first tests were only read against the full ones; any timing.
