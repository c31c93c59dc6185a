# Idle buffers go by a timer

**Problem.** To keep a rank [within its 4 MiB](bugs/private-memory.md), every call that returned gave back idle buffers beyond 768 KiB.
On one node of four ranks even a sum of 256 KiB is over that, so each call touched 223 fresh pages.

| Option | Verdict |
|---|---|
| A higher bound | Not built. The budget has no room, and the cliff would only move |
| Look at the clock as a call returns | Not built. A program that computes after its last sum would keep everything |
| The service thread frees the buffers | Not built. `munmap` waits for the program's `mlock` or `MAP_POPULATE`, and the rank would stop answering |
| The timer gives back pages, and the next caller frees the buffers | Chosen. `MADV_DONTNEED` changes no mapping |

**Design.** A tick that finds over 768 KiB idle starts a timer of 250 ms. When it runs out, the idle receive buffers and those for unexpected data lose their pages.
Both pools are bounded, so refilling them four times a second is cheap. Scratch can be far larger, so it stays for another period if a call has needed over half of it.
Small buffers share their pages, which only trimming the heap gives back. So more than 192 of them still go as a call returns.
The first version also gave back pages when the engine tidies in a flood. That can happen while a frame is being handled, and would have erased its payload.
Reading found it, so that path still replaces its buffers.

**Gain,** of this change alone. Processor time and page faults of one `MPI_Allreduce`, as the mean over ranks. Three runs of each in turn, on emulated nodes.
The machine had a load of about 80 on 32 cores, so the times include some spinning. Wall time and system calls were not measured.

| Layout | Size | us at 831c106 | us before | us now | Faults before | Faults now |
|---|---|--:|--:|--:|--:|--:|
| 1x4 | 256 KiB | 921 to 998 | 896 to 1,049 | 66 to 112 | 223 | 0 |
| 1x4 | 1 MiB | 1,253 to 1,659 | 1,170 to 1,760 | 346 to 1,185 | 223 | 0 |
| 3x1 | 1 MiB | 2,665 to 4,119 | 3,319 to 3,905 | 1,069 to 1,138 | 393 to 672 | 4 to 7 |
| 2x2 | 8 MiB | 11,749 to 13,501 | 11,114 to 12,821 | 8,918 to 10,850 | 612 to 963 | 85 to 454 |

The faults that remain at 8 MiB were not traced. The buffers for resending have a fixed bound of 1 MiB, and are the first suspect.

On 32 quiet cores, with `testbed --tuned --direct`, 8ffccebf has all the changes since 831c106. Medians of three alternating runs, and their ranges:

| Run | 831c106 | 8ffccebf |
|---|---|---|
| 1x24, a sum of 256 KiB, us | 3,328 (3,318 to 3,398) | 405 (347 to 408) |
| 4x8, allreduce of 8 bytes, us | 34.6 (33.0 to 42.4) | 36.5 (36.5 to 45.2) |
| 4x8, transpose, ms | 107 (105 to 217) | 104 (101 to 226) |
| 4x8, transpose beside steps, ms | 161 (140 to 248) | 136 (134 to 290) |
| 4x8, a step beside it, us | 874 (861 to 1,256) | 1,396 (1,064 to 1,512) |

The last row is worse, though its ranges overlap. [Five earlier runs](transport-interface.md), before this change, gave 1,000 against 926. It is not traced.

**Cost.** A rank holds what its calls needed for up to half a second longer, and for as long as it repeats them. Large sums on several communicators in turn keep the scratch of each.
In transposes of 1.5 MiB on 8x32 with slow links, the worst rank had 2,568 and 3,208 KiB before, and has 2,548 and 3,248 now. The trials at full size were not repeated.

**Test.** `repeated_sums_reuse_their_pages_and_give_them_back_while_the_program_computes`. The best of its 20 sums had 202 faults before, and has none.
It then weighs the rank after a sleep, with no call in between.

**That test fails on starved cores.** With eight of its jobs on two cores, 10 of 40 had over 16 faults in their best sum (534e97cc, measured). The weight was always within its limit.
We guessed that the timer rang between slow sums. It did not: the sums took 1 to 40 ms, and a rank had much the same 27 to 300 faults in each.
A trace of `malloc` found them in the outbox's copies for resending, and in the pool for unexpected data. Both pools are bounded, and free at once what they cannot hold.
Presumably a peer that waits for a core acknowledges late, or runs ahead, so that more is held at a time. That costs time and nothing else.

At 63481701, 9 of 40 failed in the same way (measured). With a barrier before each sum 1 of 40 did, so ranks that run ahead are most of it. With 200 sums in place of 20 none did, so the state passes.
Either change would have asked less of the library. The test keeps its sums and its limit, and now has the machine to itself. The starved case is [a known issue](../tests/known/starved_sums_touch_fresh_pages).
Larger pools would mend it, but the 4 MiB of a rank have no room.

**Tried and not taken:** one fence for each run of uncached copies, in place of one for each block. A bare C loop with blocks of 1,536 bytes
went from 7 to between 11 and 15 GB/s, but a transpose of 16 MiB on 2x8 showed nothing above the noise of a loaded machine. It was [taken later](transposes.md).
