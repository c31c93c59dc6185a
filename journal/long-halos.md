# Halos of every size

**The problem.** A halo exchange with four neighbours had 0.64 of the best peer's speed inside a node, and 0.66 between nodes. At 32 KiB it had 0.4.

All figures are measured, in us for one exchange that also fills and checks its buffers. The machines are virtual, and runs differ by 20% or more.
Shoal was built with 16 code generation units where a release has one, except in the rows "before".

## Inside a node: one copy or two
A bare exchange on 16 cores, with no MPI, shows what each way allows:

| | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|--:|
| Zen 5: `process_vm_readv` | 24 | 89 | 613 | 4,004 |
| a ring of 128 KiB | 7.2 | 48 | 417 | 4,013 |
| the same, written round the cache | 7.3 | 47 | 370 | 3,882 |
| Zen 3: `process_vm_readv` | 28 | 121 | 870 | 3,416 |
| a ring of 128 KiB | 14 | 94 | 774 | 4,823 |
| the same, written round the cache | 9.8 | 70 | 544 | 4,218 |

So the dip at 32 KiB was our own [trade](halos.md#trades), which had won on a machine where the system call was cheaper. Rings of 32 and 512 KiB did about as well.
Hand-written copy loops with prefetching took up to twice as long as `memcpy` on Zen 5.

- **A message that fits a frame is always eager.** On Zen 5 that took 32 KiB from 120 to 46 and 53.
- **Up to 512 KiB goes through the ring while its sender is waiting in a call**, with the guard's checksum [fused into the copy](cheap-guards.md): 773 to 477 and 518 at 256 KiB.
  The receiver decides, by a flag in shared memory. While the sender computes, the receiver reads by single copy, so overlap is kept. It can change over in the middle.
- **A writer times cached against uncached stores**, and [uses the faster](../crates/shoal/src/shm/store_choice.rs) from 8 KiB on. Forcing uncached stores took 32 KiB from 102 to 77 on Zen 3.
  Timing keeps two cores that share a cache from paying for that: their ping-pong of 32 KiB stayed at 2.2.

## Eight bytes
A fifth of the library's samples were on one instruction, which copied the padding of the lock's guard. Its load overlapped two stores, and so waited for all earlier ones, among them
that of the frame. The guard is now two whole words. With a prefetch of all rings at the start of a pass, that took 3.6 to 2.7 on Zen 5. It gained nothing on Zen 3.

What is left is 13,800 instructions for four receives, four sends and a wait, spread thinly. Prefetching the next neighbours' rings for writing gained
under a tenth, which is within the noise, and was dropped.

## Between nodes
A short write takes 10 us on the test bridge, and a long message cost seven or eight frames.
- Credit rides on eager messages in the other direction. With 32 ranks, each message of 32 KiB had cost a frame of credit.
- Fragments are read straight into the receive buffer. A rank with other work sends no head on a fast link.

These were not timed apart. A trace of the system calls shows what remains. Intel MPI writes even 1 MiB inside `MPI_Isend`, while the data is in the cache, and never waits for its receiver.
With a rendezvous, each of the three phases waits for the slowest neighbour.

**What failed.** [Eager messages up to 256 KiB](eager-to-256-kib.patch) took 1,768 and 1,836 on 4x8, against 1,600 and 1,734: the copy that is kept for resending and the copy out cost what the frames saved.
A pass of progress inside `MPI_Isend`, to answer neighbours sooner, showed no gain.

**Taken out after the timings below.** Fragments were 256 KiB, and a send lingered until it was acknowledged while its rank was receiving anyway, which saved a copy.
A strided send then raised a rank's peak memory by up to 3 MiB over a plain one, where it had been 1.1, and neither had shown a gain of its own.

**Left for [later](#a-second-round).** Short messages as datagrams took 55, 44 and 40 for 8 bytes on 2x8, against 55, 56 and 63 by TCP and 41 to 45 for Intel MPI.

## Result
On Zen 3, with a kernel bridge. "Before" is one run, and the others are medians of three on 1x16 and of two on 4x8. The peers are Open MPI and Intel MPI.

| | 8 B | 512 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|--:|--:|--:|--:|--:|--:|
| 1x16: before | 3.9 | 5.5 | 17 | 160 | 1,064 | 4,511 |
| after | 4.0 | 5.1 | 14 | 57 | 703 | 5,035 |
| best peer | 2.3 | 5.1 | 9.9 | 52 | 776 | 3,863 |
| 4x8: before | 55 | 69 | 84 | 299 | 2,055 | 10,679 |
| after | 92 | 73 | 107 | 252 | 1,768 | 10,380 |
| best peer | 49 | 50 | 69 | 169 | 1,350 | 8,864 |

That is 0.82 of the best peer on 1x16 and 0.69 on 4x8, where the aims were 1.2 and 1.1. Eight earlier runs on 4x8 took 52 to 65 for 8 bytes and 69 to 95 for 4 KiB, and we do not know why these two were slower.
At 1 MiB inside a node, Open MPI makes the same single copy, and the guard adds two passes.

## A second round
Emulated on Zen 3 with a kernel bridge. Each row is one change by itself, in us, as the median of two or three runs.

| Change | Halo | Without | With | Kept |
|---|---|--:|--:|---|
| A message that answers a frame goes as a datagram | 4x8, 8 B | 53 | 44 | Yes |
| Stores round the cache are tried from 2 KiB | 1x16, 4 KiB | 17.1 | 13.8 | Yes |
| The reader prefetches 4 KiB | 1x16, 4 KiB | 13.8 | 12.7 | Yes |
| A guarded single copy takes 1 MiB at a time | 1x16, 1 MiB | 5,688 | 5,184 | Yes, though a later series showed no gain |
| Fragments of 256 KiB | 4x8, 256 KiB | 1,480 | 1,619 | No |
| Sends linger for their acknowledgement | 4x8, 256 KiB | 1,577 to 1,876 | 1,641 | No |
| Eager messages up to 1 MiB, with 4 MB of credit | 4x8, 256 KiB | 1,577 to 1,876 | 1,640 | No |
| The same | 4x8, 32 KiB | 211 | 178 | No. [Raising only the allowance](swap-buffers.md#what-each-change-gains) came later |

- **A checksum by the CRC instruction and the multiplier side by side** sums 29 GB/s of a megabyte where it was 25, and gains nothing on 32 KiB. Forced on Zen 5, it went from 18 to 24.
- **A short send that leaves at once reserves no handle**, and a lock no longer calls the C library. On Zen 5, a typical exchange of 8 bytes went from 2.76 to 2.56.
- **[Resting a ring](resting-rings.patch)** that has given its message, so as not to take the line from its writer, gained nothing: 2.77 against 2.73.
- Fourteen pairs of copy loops in a bare exchange on Zen 5 all took 48 or more for 32 KiB, and plain `memcpy` was the best.

**What bounds the rest.** With 8 bytes, Shoal's four sends cost what Open MPI's do, about 0.5 us. Its four receives take 0.39 against 0.15, and its wait 1.4 against 1.1, with no hot spot.
A separate short path for those was not built. A long message is summed twice within a node. Between nodes it is summed three times, and copied for resending. The peers do none of that.

### Against the targets
None holds. These are speeds over the best peer's, from means of two runs on Zen 3, in builds with 16 code generation units. The peers were Open MPI and Intel MPI, and on 6x4 MPICH too.
There Open MPI's flood of 64 bytes took 4.6 and 11.7 ms, and Shoal's 5.9 and 6.3, so the mean flatters Shoal.
Halos of 256 KiB and 1 MiB took 5 to 9% longer than before, which is less than two runs differ. Their build also rounded the sizes of the copies for resending, which gained nothing and was dropped.

| Run | Target | Geometric mean before | Now | Least now |
|---|--:|--:|--:|--:|
| `uneven`, 6x4 | 1.2 | 0.84 | 0.86 | 0.54 |
| `uneven`, cyclic | 1.2 | 0.67 | 0.80 | 0.41 |
| `halos`, 1x16 | 1.2 | 0.79 | 0.84 | 0.54 |
| `halos`, 4x8 | 1.1 | 0.72 | 0.81 | 0.64 |
