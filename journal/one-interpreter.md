# One interpreter for lone calls and all others

**Problem.** The [short path](short-path.md) had its own copy of eight kinds of step, with its own way to find a buffer, to take an early frame and to read a counter.
It knew no errors, and handed over at any. Each change to a step had to be made twice.

**Design.** The executor takes a constant, `IS_SHORT`, and is compiled twice. In the short copy the compiler drops guards, staging, pacing, users' operations and the other steps.
A failure is found by the same code in both, and closes the communicator once the call has been queued. Sending and posting a receive are functions of their own, since most ranks do neither.

| Option | Result |
|---|---|
| The general executor in a tight loop | Not built: its steps span several pages, and a cold call costs what it touches |
| Traits for access and budget | Not built: they would always vary together, and need two more types in every signature |
| **One constant** | Below |

## Counts and times

Instructions of one 8-byte allreduce, by callgrind, on a rank that arrives last. Times are the median call on the testbed's bridge, in five runs of each build in turn, on a busy host.

| | 8c0cde75 | One interpreter, with [the yield](no-interruptions.md) | And two trims |
|---|--:|--:|--:|
| Instructions on 1x4 | 2,056 | 2,123 | 2,073 |
| Lines of code that it touches | 231 | 233 | 231 |
| Instructions of a leader on 2x2 | 5,336 | 5,504 | No run without a wait |
| A call on 4x4, us | 12.7 to 14.2 | 13.0 to 15.4 | 12.7 to 14.4 |

The trims: a repeated call no longer works out its lane, and a signal checks its bounds once for three times. That build also has [batches](batches.md).

## Two wait loops remain

A call beside another collective still gets a request and waits in `progress_until`, and a lone one waits on the short path. One loop would give every lone call a request, a queue and a pass.
It would gain nothing that we could measure. On 4x3, with 300 us of computing and halos, a pending barrier forced each allreduce into the general loop.
The median step then took 293 to 326 us beyond its computing, against 308 to 328 on the short path (emulated, three runs each, on a busy host).
