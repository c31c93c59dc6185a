# Fewer bytes on a slow link

**Problem.** Where the link sets the pace, overlap alone cannot halve a leg, and a blocking transpose cannot beat any peer: all of them fill the link.
Only fewer bytes can. A model's fields have land in them, which is exactly zero.

**Nearly all of the gain is zeroes.** The low bits of a computed double are noise. What a spectral solver transposes after its first FFT shrinks only 1.1 times.

## The crates

Measured on one core of a busy Zen 5, in pieces of 48 KiB from cold memory. Each cell has the ratio, and GB/s to compress and to expand. Every round trip was exact.
The fields are from two small models, a shallow-water tide and pseudo-spectral turbulence. Shoal's figures include a CRC-32C each way, and the others' an allocation.
The shuffle of bytes into planes was a plain loop, so those columns' speeds are on the low side.

| Data | Zeroes | Shoal | `lz4_flex` 1.0 | Shuffle, `lz4_flex` | Shuffle, `zstd` 0.14 at level 1 | `pco` 1.1 |
|---|--:|---|---|---|---|---|
| A tide with land | 30% | **1.77**; 4.3, 6.1 | 1.42; 2.5, 4.5 | 1.58; 0.9, 1.5 | 1.65; 0.45, 1.6 | 1.72; 0.12, 1.6 |
| The testbed's `ocean` | 30% | **1.73**; 3.3, 5.1 | 1.42; 2.2, 3.6 | 1.61; 0.6, 1.0 | 1.66; 0.29, 1.0 | 1.69; 0.07, 1.0 |
| The tide's wet points | 0 | 1.24; 3.7, 5.2 | 1.00 | 1.16 | 1.17 | **1.28** |
| **The tide after one FFT** | 0 | 1.11; 3.4, 5.8 | 1.00 | 1.07 | 1.08 | **1.13** |
| Turbulence on the grid | 0 | 1.20; 2.2, 3.4 | 1.00 | 1.12 | 1.14 | **1.24** |
| **Turbulence after one FFT** | 0 | 1.11; 3.8, 6.3 | 1.00 | 1.09 | 1.10 | **1.12** |
| The same, padded by the two-thirds rule | 34% | **1.67**; 3.2, 5.4 | 1.49 | 1.57 | 1.62 | 1.64 |
| A whole padded spectrum | 57% | 2.43; 4.3, 7.3 | 2.24 | 2.34 | 2.42 | **2.45** |
| Random bits | 0 | left alone after 1 to 2 us | 1.00 | 1.00 | 1.00 | 1.00 |

`pco` has the ratio, but compresses more slowly than a link of 2.5 Gbit/s carries. So does `zstd`, nearly. Plain LZ4 is fast enough and finds only the zeroes, which
misses the aim of 1.5 for a blocking transpose. So the coder is Shoal's own, in [os/src/compression](../crates/os/src/compression/mod.rs).

## The code

| Choice | Why |
|---|---|
| A group's low bytes, and then its high bits in one word | Bit planes have the same size, but are quick only with GFNI. This form needs only shifts and unaligned stores, so one format serves every processor |
| The edges of the runs of zeroes, in two levels | A prototype with a bit for each word had 1.71 on `ocean`, against 1.73 |
| Widths before the groups | The decoder checks all lengths once, and no load waits for the one before |
| Each block is copied to private memory and summed there | The checksum is of the very bytes that were coded, scattered buffers need no path of their own, and nobody can change a code after its check. The prototype does neither: it had 5.1 and 6.5 GB/s |

The same file gave 4.5 and 6.5 GB/s with AVX-512, 3.1 and 4.4 with AVX2, and 2.9 and 4.1 in portable Rust, which is what aarch64 runs. It was not run on one.
Portable Rust that was merely compiled for AVX-512 had 2.1 to 2.6, and 3.5 to 4.3. The compiler did not vectorise the differences over `windows()`, and writing those out gained a third.

## Where it sits

| Place | Verdict |
|---|---|
| A step of the plans | No: the sizes of sends would depend on the data, and the checker proves them beforehand |
| The channel | No: it would serve every frame too, but the pacer would not learn what went on the wire, and relays would need to know |
| **The worker, as it sends a frame** | It serves every collective and every long message, and so the copies of checkpoints. Plans, credit and repair do not change |

A collective's compressed frame lands in its posted buffer, and is expanded from there. Passing the posted buffer by looked simpler, but the next frame of the same length would then have taken it.
A long message's fragment is not posted so, since a program may give two receives one buffer.

## When it is used

A frame is compressed if the link would take longer over the saved bytes than the cores take to code the frame, at 2 GB/s for both ends together, and if a sixteenth is saved.
A transpose counts half of a node's cores, since they have the sockets to serve too, and any other frame one. So a lone message with 30% land is compressed up to 6 Gbit/s, and a transpose on 64 cores up to 200.
Sixteen samples of 96 bytes predict the saving. Start-up measures the links before compression is on.

**A wrong guess:** the first build sent 1.42 times fewer bytes where the coder alone gave 1.73. Slabs were cut at any byte, so most began in the middle of a double. They are now cut between words.

## What it gains

Emulated with `testbed --tuned` on a quiet machine of 32 cores, in ms, three runs each in turn. Links have 2.5 Gbit/s unless direct. `ocean` has 30% land and shrinks 1.73 times, **where real spectra would shrink 1.1 times.**
The best peer is the quickest of Intel MPI, Open MPI and MPICH on UCX in each round.

| | Before | Compressed | Best peer | Speed over it, by medians | Aim |
|---|---|---|---|--:|--:|
| 6x4, blocking columns of `ocean` | 273, 273, 273 | **159, 159, 159** | 278, 279, 281 | 1.02 to **1.75** | 1.5 |
| 6x4 with priorities, a leg with 40 MiB of `ocean` | 625, 597, 597 | **522, 514, 506** | 904, 888, 865 | 1.49 to **1.73** | 2.0 |
| The same with 24 MiB of noise | 494, 450, 468 | 448, 450, 416 | | | |
| 4x8 direct, columns of `ocean` | 27.6, 28.8, 28.6 | 28.5, 28.7, 27.8 | | | |

Through `mpi_f08`, on a rougher field with 30% land that the coder was not tuned on, `shoal run --layout 3x2 --bandwidth 1gbit` took 83 ms for 130 with blocks of 2 MB, in three runs of each.
With blocks of 12 KB it took 0.70 to 0.93 ms for 0.96 to 1.33. Python was not timed.

Noise and fast links lose nothing that these runs can show. The blocking transpose is within 1% of the link's time for its compressed bytes.

**The leg misses its aim,** and the link is no longer the cause: the compressed transpose needs about 265 ms of it, and the steps alone take 350. A step beside the transpose takes 855 us against 590 alone.
With noise of about the same size on the wire it takes 780, and that leg would only just meet the aim. The coding is some 18 ms of each rank's time in a leg, by the rates above, and a step waits for whichever rank is doing it.
That was a wrong guess in part: [the pacer booked each frame at its full length](quotas.md). Next to try: code the next frame ahead, while the rank has nothing else to do, and expand straight into the output, which saves a pass in the cache.

## Checks

All paths must make the same code and restore any bytes, in property tests. `fuzz/targets/compression.rs` ran 12.6 million inputs in ten minutes, on the AVX-512 path, and found nothing.
1,500 mixed seeds of faults passed, and so did eight runs of the audit on slow links with compression on (seeds 5, 25, 45, 65, 326, 331, 346 and 351). The code passes the compiler's checks for aarch64.

## What it does to benchmarks and tests

Constant or counting data shrinks 50 times and more, so OSU's and Intel's benchmarks report more than the link's rate on a slow link. `SHOAL_COMPRESSION=off` gives the link's own.
The programs in `bench/` set that, `shoal bench` sends noise, and the testbed sends noise unless it is asked for `ocean`.
The suite of real processes sets it too, since its tests load links with such patterns. Its tests of compression, and half of the simulator's seeds, have it on.
