# Derived datatypes

**The problem.** Models send columns and subarrays, and a transpose must not need a second copy of its buffer.
Ranks may describe the same bytes by different types, yet all of them must choose the same plan.

**What we did.** The type lives in the `Region`. A scattered region is its runs end to end: reading a range packs
it, and writing one unpacks it. No plan, and no part of the checker, knows of it. Teaching plans about strides was
not tried, since a plan would then depend on what only one rank knows.

A shape is a list of parts, each `count` units at a stride, where a unit is a run or another list. A vector of any
length is one part, an irregular list takes 56 bytes a block, and an offset is found by division and bisection.
Runs that touch are joined as they are added, so a contiguous type gives a plain region.

## Loans
A reader walks the lender's own description through `process_vm_readv`, and trusts none of it, since a failed
lender may have freed it. Runs up to 2 KiB apart are read as one span and packed by the reader.

We guessed that this would do for all shapes. It does not: a halo of 16,384 words, 2,064 bytes apart, took
17,746 us against Open MPI's 452, because each word is a span of its own to the kernel. So a buffer whose runs
average under 4 KiB is now packed by its owner. A message goes through the ring, and a collective lends a packed
copy of up to 4 MiB. A larger one with sparse runs is [packed frame by frame](cliffs.md). Alltoallv and
alltoallw make no loans.

## Measured
`bench/strided.c`, 8 ranks on one node, in microseconds: the median of three runs, taken in turn. Shoal was built
without link-time optimisation. The machine had just been busy, and single runs differ by up to a factor of two.

| | Shoal | Open MPI 5.0.11 | Intel MPI 2021.18 |
|---|---|---|---|
| Halo, 2 faces of 128 words | 4.2 | 4.6 | 9.5 |
| 2,048 words | 21.7 | 18.6 | 95.5 |
| 16,384 words | 599 | 472 | 1,358 |
| Alltoallw of 864 KiB, runs of 9 KiB | 190 | 204 | 349 |
| runs of 96 bytes | 269 | 271 | 859 |
| Alltoallw of 23 MiB, runs of 81 KiB | 8,373 | 8,308 | 10,375 |
| runs of 288 bytes | 10,958 | 8,855 | 18,815 |

So it is level with Open MPI or up to a quarter slower, and faster than Intel MPI. Nothing was timed between nodes.

Prefetching 16 lines ahead of far-apart runs was tried and dropped. Unpacking runs of 288 bytes went from 34 to
27 ns each, but packing words went from 1.2 to 1.6 ns, and the benchmark's change was within its noise.

With strided buffers of 48 MiB, a test holds the growth of peak memory below 6 MiB over seven kinds of call. Its first
version warmed up with one round of plain calls, and failed on 10 MB that a second plain round takes as well.

## Corners
- Only a struct's extent is rounded up for alignment. Bounds set by resizing, `MPI_LB` or `MPI_UB` overrule the data's.
- A pair travels and is reduced without its padding, which [may be the program's data](bugs/minloc-padding.md).
- Unpacking more than the buffer holds is `MPI_ERR_TRUNCATE`.
