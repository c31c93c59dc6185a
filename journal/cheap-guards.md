# Making the guards on pending buffers cheap

**The problem.** The [guards](bugs/sealed-collectives.md) cost a nonblocking transpose four passes that a blocking one does not make: a sum in the call,
then a copy of the blocks around each step's data, a sum of that copy, and a second copy or sum. The first pass held the engine's lock for 7 to 13 ms.
A long message was summed twice more at its receiver, once from memory that had left the cache.

**The limit.** What the buffer held can be known only by reading it before the call returns. That is one pass over memory. Sixteen ranks with 48 MiB each
took 12 ms for it, which is 64 GB/s, although one core alone reads 20 GB/s. So the memory's bandwidth bounds it, and not the checksum.

## What was built
- **A checksum that is fused with the copy** ([crc.rs](../crates/os/src/crc/mod.rs)). It sums the registers that it stores, so a write by another thread cannot slip between check and use.
- **Checksums are joined by arithmetic** ([wire/crc.rs](../crates/wire/src/crc.rs)). A step compares one sum with the joined guards of its blocks, and gets its frame's checksum from the same pass.
  The receiver of a long message joins the checksums of its frames, which the channel has verified, and so reads nothing.
- **The first pass is made in slices**, with the lock released and a pass of progress between them. What is sent meanwhile needs no check, since the call has not returned.
- A single copy is checked where it lands, 64 or 128 KiB at a time.

A transpose of 48 MiB on 16 bound cores of a busy machine, in ms (measured; two runs each, of which the second on 4x4 was twice as slow for both builds):

| | Blocking | Nonblocking before | Ratio | Blocking | Nonblocking after | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| 4x4 | 57, 105 | 71, 133 | 1.26, 1.27 | 56, 103 | 72, 122 | 1.29, 1.19 |
| 1x16 | 28, 29 | 47, 53 | 1.70, 1.81 | 30, 34 | 48, 55 | 1.59, 1.61 |

We had expected more. The passes that went were all in the cache, and the one that stays is 12 ms of the difference.
On a quiet machine with Zen 3, and with the new routes, 4x4 went from 62 and 84 ms to 53 and 67: from 1.36 to 1.27, where the aim was 1.2.

With slices of 2 MiB, `MPI_Ialltoall` itself took 26 ms there in place of 18, since it also moved data. That work is better done in a step's waits, so the slices are now 8 MiB.

## What was not built
- **Sending from the program's buffer with the guards as the frame's checksum.** A changed buffer would then look like a link that damages every try, and stop all communicators
  between the two processes. The checked copy stays, and costs little: its stores stay in the cache, and its sum replaces the one that a blocking call makes.
- **Write protection in place of the first pass.** The program would take a fault on each page when it next fills the buffer, and pages are shared with other data.
- **A cache of the exposer's guards.** A reader makes one more system call for each 64 KiB, which we estimate at 2 ms of the 48 on 1x16.
