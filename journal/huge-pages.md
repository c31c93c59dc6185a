# Fewer passes, and huge pages

**Problem.** Where the cores set the pace, blocking transposes in rows and columns on 4x4 had 0.7 to 0.9 of the best peer's speed. The aim was 1.1.
Unless a table says otherwise, figures are measured on 16 virtual cores (Zen 5) of a machine whose other cores were overloaded, with 24 MiB a rank. Runs differ by a tenth and more.

## The passes over memory

| For each byte | Reads of cold memory | Writes to it | Passes in the cache |
|---|--:|--:|--:|
| The least, inside a node or with a card that reads by itself | 1 | 1 | 0 |
| A row: single copy to a warm buffer, and stores round the cache | 1 | 1 | 1 |
| A column: the checksum, the kernel's copy from spliced pages, and the same stores | 2 | 1 | 2, one of them the checksum |
| A column under Open MPI, which has no checksum | 1, and the socket's buffer | 1, and the socket's buffer | 0 |
| Nonblocking: the guard's pass is the sender's checksum | 2 | 1 | 2 |

So rows are at the least, and columns are one read over it. That read is the checksum's, and a frame cannot leave without it.

A column's 25 ms, by `perf`, for each rank: the kernel's copy 3.7, the stores 2.7, the sender's checksum 1.8, the receiver's 0.6, pinning and releasing pages 1.5, and about 8 of waiting for the slowest rank.
Open MPI's 21 ms have 3.0 and 3.7 for the kernel's two copies, and 1.8 for the rank's own block.

**Summing each slab once was not built.** A slab is summed twice only if a nonblocking call packs it: once against its guards, and once in its slot. Blocking calls and the direct route never do that.
The second sum reads a slot that the carrier must fetch anyway. A sum in the cache is the 0.6 ms above, or 2% of a call, and every slot would need a table of its packers' sums.

## Rows, in a bare C program

Four groups of four processes, in ms: the least and the median of 7 calls.

| | Small pages | Huge input | Both huge |
|---|---|---|---|
| `process_vm_readv` straight to the output | 11.2, 11.3 | 8.8, 9.6 | 8.5, 8.9 |
| To a warm buffer, and streamed by 16 bytes, as Shoal does | 10.6, 11.0 | 7.6, 8.5 | 7.2, 8.1 |
| The same by 64 bytes | 8.9, 10.6 | 7.4, 8.4 | 6.9, 7.6 |
| Two copies through a ring | 18.4, 19.5 | 15.8, 17.6 | 16.1, 19.8 |
| The limit: each process streams its own memory | 6.5, 7.0 | 5.4, 5.9 | 5.3, 6.2 |

Whole lines seemed to gain 4% here. In the library, on a quiet machine, they gained nothing and may have lost (see below), so they are only in [whole-lines.patch](whole-lines.patch). Taking the peers and the rank's own block in turns changed nothing that could be told from noise, and nor did pieces of 64 to 512 KiB.
What is left is the pinning of the input's small pages.

## What huge pages cost

For 24 MiB, in ms.

| | One process | 16 at once |
|---|--:|--:|
| The first touch of small pages | 20 to 22 | 27 to 61 |
| The first touch after `MADV_HUGEPAGE` | 2 | 5 to 25, once 137 |
| `MADV_COLLAPSE` of memory that is in use | 15 to 31 | **97 to 257** |
| One small page touched in each huge one, and then `MADV_COLLAPSE` | | 26 to 173 |

So moving an input takes as long as ten transposes, and repays that after about fifty.

| Design | Verdict |
|---|---|
| Move a buffer when it first comes again | An earlier build, whose code was not kept, did so. With other changes it met the aim on 4x4 in the median of nine calls, and lost the run as a whole to one stall of 110 to 250 ms |
| `MADV_HUGEPAGE`, and leave the moving to `khugepaged` | No stall of the caller's, but it moves 1.6 MB a second on a node, so 64 ranks wait an hour. Meanwhile each node is interrupted at its own times, and every step waits for the slowest of 512. Not run |
| `MADV_HUGEPAGE` on an output that is untouched | It would save the first call 25 ms. But it splits the program's mapping, and `mremap` refuses a range that spans two. Not built |
| Pay for the input with what a fresh output saves | With 16 at once the last row above saves nothing |
| **One turn of 5 ms, or one page, for each GiB of buffers** | Chosen. A run of 20 such calls takes no turn. Ranks count the same bytes, so they stall in the same call |

[huge_pages.rs](../crates/os/src/huge_pages.rs) has the rule. It needs Linux 6.1, and does nothing where huge pages are set to `never`.

## What the turns gain

Rows on 4x4, 600 calls on the same buffers, emulated with `testbed --tuned --direct`. Each figure is the mean of a hundred calls in ms, stalls included. It is one run of each, on the busy machine.
The second is a draft build, which also streamed whole lines.

| Calls | 1 to 100 | to 200 | to 300 | to 400 | to 500 | to 600 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 12.2 | 11.9 | 11.7 | 11.9 | 11.5 | 11.4 |
| With turns | 12.4 | 12.0 | 9.5 | 10.1 | 10.4 | 9.2 |

So the first 200 calls lose 1 or 2%, and later ones gain 10 to 19%.

## Short runs miss the aims

Emulated with `--direct` on a quiet machine of 32 cores, in ms, three runs each in turn. These runs are too short for a turn, so the second column shows whole lines alone.
The best peer is the quickest of Intel MPI, Open MPI and MPICH on UCX in each round.

| | Before, and now | Whole lines | Best peer | Speed over it, by medians | Aim |
|---|---|---|---|--:|--:|
| 4x4 rows | 11.9, 11.0, 13.1 | 12.3, 13.4, 13.9 | 13.0, 13.7, 12.5 | 1.09 | 1.1 |
| 4x4 columns | 23.2, 23.9, 23.8 | 23.3, 24.2, 20.8 | 26.9, 25.2, 23.8 | 1.06 | 1.1 |
| 4x8 rows | 18.5, 18.9, 18.5 | 18.2, 18.7, 20.1 | 21.8, 21.8, 22.3 | 1.18 | 1.3 |
| 4x8 columns | 29.5, 30.0, 28.8 | 29.1, 27.9, 30.4 | 38.7, 39.6, 39.1 | 1.32 | 1.45 |
| 4x8, a leg | 258, 255, 261 | 255, 298, 254 | 281, 279, 273 | 1.08 | 1.2 |

What stands in the way is the pinning of small pages, and the 100 ms that it takes here to be rid of them.

## Huge pages from the start

`MPI_Alloc_mem` now aligns a block of 4 MiB or more and asks for huge pages before its first touch, so nothing has to move. It costs memory where a program touches such a block only here and there.
The testbed's programs use `malloc`, and were left so. This is `pencils` on 4x4 with that advice given by hand, emulated on 16 cores of a busy machine, in ms, three runs in turn.

| | Small pages | Huge pages | Intel MPI with huge pages |
|---|---|---|---|
| Rows | 11.7, 12.2, 12.8 | 7.1, 8.7, 9.1 | 8.6, 9.2, 10.4 |
| Columns | 26.5, 22.0, 21.7 | 16.2, 17.3, 16.9 | 24.1, 25.5, 28.9 |

So small pages cost a quarter of either call, which is more than any of the three missed aims lacks. A peer's rows gain too.

## The other passes are at the memory's limit

Sixteen bare threads each took 24 MiB, in ms: the mean of the threads, and the slowest.

| Copying cold memory | | Reading it | |
|---|---|---|---|
| Streamed by 16 bytes, as Shoal does | 6.0, 8.4 | Plain | 4.2, 6.0 |
| With prefetches 2 or 8 KiB ahead | 5.8, 7.8; 5.6, 7.4 | With prefetches, as the checksum does | 4.3, 5.8 |
| By 64 bytes, four pages in turn | 5.7, 7.9 | Four pages in turn | 3.7, 5.6 |
| `rep movsb` | 8.5, 11.5 | | |

The best of these would save 2% of a call, so none was built. A profile of a column's 24 ms has 4.3 in the kernel's copy, 3.1 in the stores, 3.0 in both checksums and 3.6 in pinning pages and in the socket's buffers.
The slowest core is busy throughout, and the others wait for it for about a quarter of the call. The bare threads differ as much.

**The direct leg** is its steps and its transpose, one after the other, since no core is ever free. On 4x4, 400 steps alone took 161 ms and the leg 219, where Open MPI's took 188 and 233.
A speed of 1.2 would leave 33 ms for the transpose. Its passes alone take that, before TCP's own work: 10 for the guard, and 23 reckoned from the profile above. The peers have no guard and no checksums.
