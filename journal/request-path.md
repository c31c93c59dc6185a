# The path of a short request

**The problem.** A halo of 8 bytes with four neighbours took about 10,300 instructions, where Open MPI takes 5,820 and a bare exchange 1,320. The target was 2,500. Fortran added 7,000, and a put and flush in shared memory took six times as long as Open MPI's.

Counts are callgrind's, for one exchange whose messages have arrived before the wait. Times are measured as for [the pool](buffer-pool.md).

## What an instruction costs
We first suspected stalls: each send stores to a line that another core holds, and later stores queue behind it. So the bare exchange was given useless work in 16 places.

| Bare exchange of 8 B on 16 cores | us |
|---|--:|
| As it is | 1.17 |
| With 1,920 loads and adds | 2.02 |
| With 1,920 stores | 2.61 |
| With both | 3.56 |
| With both, and the ring's line prefetched for writing in the receive | 3.52 |
| With both, and a fence before the wait | 3.54 |

It is the work itself, and stores most of all. In the library, leaving out the fence, `cldemote` or the reader's prefetch gained nothing, and neither did spinning on the rings alone.

## What was built
Each layer has a first test for the plain case, which changes nothing unless it holds. Everything else takes the code that it took before.

| Part | First test | Before | After |
|---|---|--:|--:|
| Four `MPI_Irecv` | A basic type, a named peer and tag; nothing failed, early or held back | 2,140 | 1,715 |
| Four `MPI_Isend`, as far as the fabric | The same arguments. Communicator and outbox are found by a hint, not a hash | 2,010 | 1,575 |
| `MPI_Waitall`, but for its pass | All requests end in plain success. It takes no result until then, so the full call can take over | 2,010 | 1,755 |
| The pass | An empty pass only reads the stamps | 2,750 | 2,695 |
| All of the library | | 10,360 | 8,470 |

The exchange went from x2.97 to x2.82 of the bare one in one set, and from x3.01 to x2.63 in another. **The target is missed by far.**

## What stands in the way
- Each of the nine calls takes the lock, writes its record, reads the coarse clock and hands over to the service thread. That is 95 to 110 instructions, and with entry and arguments about 1,500 an exchange, before any message moves.
- A frame costs 600 from its ring to its completed receive, in about fifteen steps of which none is over 60.
- A receive has an entry in the table of handles, one among the engine's requests and one in the posted queue. Together they cost 330.

| Not built | Estimate from the listings | Why not |
|---|--:|---|
| One record for each peer: numbers, credit, process and ring | 300 less | Three layers own those parts |
| The engine's slot as the handle | 700 less | An error needs its communicator's handler, which may outlive `MPI_Comm_free`, and handles are read without the engine's lock |
| A wait that polls only the awaited rings | 700 less | It needs a second rule for when the other rings are served |
| Receives that the engine does not know of until something unusual happens | 3,200 in all | It is a second copy of matching, and every other call would have to hand them over first |

So 2,500 cannot be had while every call is recorded and locked.

## Fortran
A buffer was examined for sentinels twice, and each time the loader was asked for its library. Now a predefined datatype of the buffer's own numbers needs no further check of kinds, a scalar or a row needs no search for gaps,
and an address among the program's own variables needs no loader. A cache of other addresses was rejected: a library may be loaded where the heap once was.
The bindings' instructions for an exchange fell from 7,500 to at most 4,800, which was counted in a build without optimisation across crates. On 1x16 a Fortran halo of 8 B takes 3.3 to 3.9 us, beside 2.8 to 3.2 for a like one in C. No peer was timed from Fortran or Python.

## A put and flush
A flush took the engine's lock three times and made a pass, to be sure that the window was intact and the process still a member. That evidence is now kept: a full flush that leaves nothing outstanding notes until when membership is sure.
A command wipes the note, and a failure sets the window's flag. Every 32nd flush is a full one, since its caller may be polling.

| Put of 8 bytes and flush, 1x2 | ns |
|---|--:|
| Before | 219 |
| The same checks under one lock | 57 |
| Open MPI | 35 |
| Intel MPI | 102 |

On quiet cores, in three sets, the note gave 32.5, 32.2 and 41.9 ns, against Open MPI's 22.9, 23.0 and 24.2. That is 0.58 to 0.71 of its speed, and the target is 0.9. A flush still has a fence, a reading of the coarse clock, and its share of every 32nd.
