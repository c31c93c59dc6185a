# One copy or two inside a node

Collectives began with two copies: into shared space and out again. `Lend` and `Fetch` let a rank read a
neighbour's buffer with `process_vm_readv` instead. Both are candidates (`streamed:copies=1` and `=2`,
`scatter-allgather:copies=1`), and the cost model chooses.

## Measured

On 32 cores that **other jobs kept busy**. Each figure is the least time, in microseconds, of all calls in three
interleaved runs of the testbed's `sweep`, changed to take these sizes. One run fell in a quiet spell; in the
others times were up to a thousand times longer. Fetches were of at most 256 KiB. Sizes are of one block.

| | | 8 KiB | 32 KiB | 128 KiB | 512 KiB | 2 MiB |
|---|---|--:|--:|--:|--:|--:|
| all-to-all, 1x4 | two copies | **6** | 18 | 67 | 337 | 1,423 |
| | one | 8 | **16** | **44** | **206** | **865** |
| all-to-all, 1x24 | two | **76** | 361 | 1,609 | 8,456 | 34,766 |
| | one | 112 | **219** | **830** | **5,298** | **23,491** |
| | two, uncached stores | 95 | 353 | 1,514 | 7,866 | 33,970 |
| | two, rounds of 32 KiB | 97 | 404 | 1,836 | 10,605 | 43,145 |
| | two, rounds of 512 KiB | 78 | 342 | 1,653 | 7,968 | 33,687 |
| allgather, 1x4 | two | **6** | **10** | **36** | **192** | 812 |
| | one | 12 | 15 | 43 | 269 | 889 |
| | two, uncached stores | 6 | 18 | 65 | 211 | **767** |
| allgather, 1x24 | two | **32** | **120** | 537 | 3,295 | 19,157 |
| | one | 152 | 247 | 782 | 3,740 | 19,677 |
| | two, uncached stores | 54 | 189 | 584 | **2,094** | **9,332** |
| | two, rounds of 32 KiB | 33 | 121 | **523** | 2,642 | 12,296 |
| | two, rounds of 512 KiB | 33 | 120 | 534 | 3,202 | 15,634 |
| broadcast, 1x4 | two | **2** | **6** | **13** | **41** | **182** |
| | one | 7 | 14 | 33 | 117 | 395 |
| broadcast, 1x24 | two | **5** | **11** | **32** | **114** | **469** |
| | one | 42 | 115 | 326 | 1,228 | 3,324 |
| allreduce of 4 blocks, 1x24 | two | **28** | **72** | **251** | **1,084** | **5,886** |
| | one | 108 | 133 | 292 | 1,106 | 6,214 |

1x64 never had a quiet spell, so `sweep` says little there. `tidal`, with 48 MiB a rank, on a machine still busy, in
two runs (one for 1x64):

| | Transpose, ms: two copies | one | Step during it, us: two copies | one, 256 KiB a fetch | one, 64 KiB |
|---|--:|--:|--:|--:|--:|
| 1x4 | 20, 17 | 21, 15 | 25, 25 | 96, 81 | 33, 22 |
| 1x24 | 87, 50 | 30, 28 | 272, 137 | 1,312, 176 | 60, 58 |
| 1x64 | 201 | 92 | 345 | 3,029 | 2,582 |

## Decided

- **One copy wins the all-to-all** from blocks of about 32 KiB, and nothing else. Only there does it halve the
  copying: in the others one copy in serves every reader. A fetch took about 4/3 of a copy, so the model never
  counts it as less.
- **Broadcast** was a wrong guess. Its time grows with the readers, probably because they queue to pin the same
  pages. It stays as a candidate that is charged for this.
- **Allreduce** was tried and dropped. A fold cannot read another process, so its operands are still copied once.
- **Uncached stores** are kept for allgather and all-to-all outputs of 8 MiB and more. At 3 MiB and less they lost
  or changed little.
- **Rounds stay at 128 KiB.** No other size won both collectives.
- **A fetch is at most 64 KiB**, since a small call waits behind it. The larger one moves data faster.
- Open: with two ranks to a core, one copy halves the transpose but makes steps during it seven times slower. The
  likely reason is that a rank that fetches never waits, and so never yields its core.

## Failure

The fabric recalls all of a process's loans at once. Had a recalled fetch closed its group, a failure in one group
would have failed healthy calls in another. So [loans.rs](../crates/engine/src/worker/single_copy.rs) renews the loans that are
still good, and a reader waits for that or for the news that closed the group. A loan that stands and cannot be read
is [sent in frames](bugs/sandbox.md). The first version reset a counter
to take a loan down, which the simulator refused: counters only grow. Fault seeds from 2^32 on force one copy.
