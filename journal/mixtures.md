# Tests of features together

Three bugs of the core needed two features at once, and no general test had both. Three changes look for their like.

**Overflow checks** are on in the release build. Every checked sum, difference and product of a narrow or signed type in the library was listed from the compiler's MIR, and read.
No counter needed to wrap that did not say so. A datatype's span and one time of the profiler now saturate. The unsigned 64-bit operations were only sampled, and the launcher's were not listed.

**`Fabric` has no default bodies.** The simulator's `Habits` answer from the seed: leases, scattered and sparse buffers, zero copy, pacing, rows of counters and passes that are cut short.
They come from a copy of the generator, so a seed keeps its machines, program and faults, though not always its timing. Only one test lets the seed choose `has_other_callers`, since that rightly keeps hopeless waits from failing.
Seeds from 7000000000000 on have windows, users' operations and rollbacks. Each fetch and each part is held against a model, and each commit must find no message under way.
18,000 such seeds passed. The first 1,000 found each of three planted bugs: a flush that skips short commands, another tree for a user's operation, and a revoked communicator that counts as receiving.

**[mixture.c](../tests/programs/mixture.c)** mixes collectives, columns, floods with matched probes and up to three threads, with single copy on, off and refused. Each old fix was taken out in turn:

| Fix taken out | Layout and seeds | Failed | How |
|---|---|---|---|
| [The column hang](bugs/column-transpose-beside-steps.md) | 1x3, 0 to 8 | 6 of 9: all with single copy not off | The subtraction panics, where it used to wrap |
| [The panic in `MPI_Mrecv`](bugs/mrecv-in-a-flood.md) | 3x44, 18 to 23 | 4 of 6 | The same panic |
| [The lease that outlived its call](promise-checks.md#the-deadlock) | 2x8, 21 to 23 | 3 runs of 5: seed 21 twice, and 22 once in two | A hang |

The lease did not show on 1x3 or 5,2,6, the small layouts that the test had at first. 2x8 was added for it. With all the fixes in, no seed found a new bug.

[The agree's hang](bugs/quick-votes.md) cannot be put back, since its mechanism was deleted whole. So `mixed_with_pauses` was run with the release 8e622f71, which has it, on 2x2.
Seeds 0 to 3 pause each rank in turn among votes. With seed 2 all ranks stayed in an agree, and the suite runs that one. A first version, which paused another rank in another act each time, found nothing.
