# Private memory passed its budget

No case. At full size the median rank had 8 MiB after three rebuilds, and the worst 14 MiB, against a budget of 4. It is traced, a small part is fixed, and the rest is [open](../../tests/known/idle_buffers_pass_memory_budget/README.md).

**How it showed.** Measured on emulated nodes, as the growth of `RssAnon` in the worst rank with nothing pending:

| Layout | After | MiB |
|---|---|--:|
| 6x4 | `MPI_Init` | 2.1 to 2.4, and now 0.3 to 0.5 |
| 6x1 | 16 transposes of 4 MiB | 3.1 to 3.2 |
| 6x1 | Those, and 16 early messages of 32 KiB from each rank | 8.3 to 8.5 |
| 6x4 | 16, 128 and 512 rounds of a transpose, a revocation and a shrink | 3.0, 3.8 and 5.3 |

**Cause.** Heaptrack found no leak, in up to 2,400 such rounds on 12 ranks and in 4 on 256. What it found alive was:

| What | Bound | Seen |
|---|---|---|
| Idle buffers for frames that may have to be sent again | 2 MiB | Full after any long transpose |
| Idle buffers for data that came early | 8 MiB | 0.6 to 1.0 MiB after transposes |
| Freed communicators, and tombstones of older ones | 64, and 4,096 of 32 bytes | 6 KiB for each of 12 ranks' communicators, and 8 KiB for each of 256 ranks' |
| Revocations that the agents are still passing on, with their members | As many as were made in that time | About 0.6 MiB, at hundreds a second |

Receive buffers are mapped apart, and so were read from `smaps`: 32 are kept, and up to 1.1 MiB of each can have been touched. The full-size run was not repeated. The pools' bounds allow its figures, but do not show which was full.

**Fix.** Rank 0 kept the 2 MiB with which it had measured the links. It now gives them back, as its echoes did. docs/capacity.md had "under 3.3 MiB measured" alone, and now has these figures.

**Test.** `surroundings::rank_0_keeps_no_buffers_from_measuring_the_links`, which found 2,267 KiB before the fix.

**Cost.** Rank 0's first large sends touch fresh pages, as the others' do. Not measured.
