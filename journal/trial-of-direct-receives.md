# A trial of direct receives

A model that wrote none of it read [the trimming of the short path](express-path.md#the-two-changes), which is commit 486979e7. It found no wrong answer, hang or weakened test.

| Read | Verdict |
|---|---|
| Taking a frame directly | It has the old path's conditions: a live communicator, an unbroken channel, the next frame and message number, no retraction and no earlier transfer. If any fails, nothing has changed |
| Credit that is only booked | It ignores the many holders that make a receiver lazy, so it can only leave the direct way too soon. No payment is missed |
| No longer waking the communicator for such a frame | A completed receive gives it no new work. One that is stalled keeps its turn |
| Finding a handle by its chunk's start | The index is within its chunk by construction, and the start is published with a release |
| Statuses in the short `MPI_Waitall` | Persistent requests and duplicate handles take the old way |
| The budget of 9,600 instructions, from 10,500 | Stricter, with the same 15% to spare. It passed on a draft |

A C program then checked every word and status in rounds of up to 40 messages of 0 to 600 KB, to a new peer or to itself. They mixed wildcards, late and persistent receives, a cancelled one, truncation,
and blocking, nonblocking and synchronous sends. On a draft it made 3,000 rounds on 1x4, 3x1 and 2,3. On a release it made 500 on 1x4 and 2x2. Each ran with one thread and with three, and one more ran over hops of 1 ms. All were right.

One comment described the code that was removed, and is gone. The entry rightly claims no gain in time.

**Not tried:** faults, and more peers than the caches hold. The patches that were left out were not read.
