# Tests on real processes

## Knowing that the tests can fail

The C programs were written before Shoal ran, and tried on MPICH 5.0.2. It passed the cases that ask only
for standard MPI, and failed those that ask for Shoal's promises: the order of a float sum, the canonical
NaN, the order of zeros, the caller's flush-to-zero, and waiting for every rank. It also stopped on an
internal assertion among the bad arguments to collectives.

A serial reference for every element of a large sum costs ranks times elements on every rank. So
summands repeat every 509 elements, scaled each time by another power of two, which is exact. A
misplaced slice still shows, and the reference is computed once.

Jobs take turns through a file lock, which also works when each test is its own process. Measured on 2
cores of a busy machine: 175 s for 60 tests, of which the buffers over 4 GiB took 55 s.

## What they found

On 2 cores, the default handler's message was sometimes missing under Hydra, which ends a job without
emptying the ranks' pipes. Measured: lost in 43 of 200 runs. An aborting process now waits, for half a second at most,
until its pipes have been read: lost in 0 of 1,000.

## The emulated link, through MPI

`bench/link.c` on 4x2, three runs each, on a busy machine (load 21 to 30 on 32 cores):

| Asked | Delay, us | One to many, Mbit/s | Many to one, Mbit/s |
|---|---|---|---|
| nothing | 5.0 to 7.7 | over 45,000 | over 39,000 |
| 50 us and 2,500 Mbit/s | 50.9 to 51.1 | 2,490 to 2,497 | 2,497 to 2,498 |

The guess was that the real transit time would add to the delay. It falls inside it.
