# An express path for short halos, and the price of the alarm

**The problem.** A halo of 8 bytes with four neighbours took 9,115 instructions inside a node, and the target is 2,500. [Earlier work](request-path.md#what-stands-in-the-way) only estimated a design with one record for each peer and each request.
We trimmed the existing path once more, and then built that design. **The trimming is in the library. The design is [a patch](express-path.patch), and both miss the target by far.**

## The two changes
**Trimming.** An eager frame that finds its receive is [taken directly](../crates/engine/src/p2p/receive/direct.rs), with one look-up of its sender's inbox, and all else goes out of line. Handles are found with fewer checks, and statuses are written once.
The cache of peers used a rank's low bits, so the northern and southern neighbours displaced each other in any grid whose width is a multiple of 16. It now multiplies by the golden ratio. That was not timed.

**The express path** opens when nothing is pending. A *ledger* borrows a peer's frame numbers, message numbers, credit and ring. A receive is one entry in a list, and `MPI_Waitall` polls only the awaited rings and copies from them.
Whoever else takes the engine's lock first gives the ledgers back and posts the receives. So wildcards, cancelling and faults need no new code, and no message checks for them. `MPI_Isend` and `MPI_Irecv` try it before the guard that all calls have.

## Instructions
Callgrind's, from the program of [the budgets](../tests/suite/messages/halo_budgets.rs), for the least of 200 exchanges in release builds.

| | Before | Trimmed | Trimmed, with the express path |
|---|--:|--:|--:|
| Four receives | 1,780 | 1,600 | 1,240 |
| Four sends, with the rings | 2,290 | 2,110 | 1,610 |
| The wait and its pass | 4,570 | 4,120 | 2,430 |
| Opening, and borrowing four ledgers | | | 820 |
| The program, and the rest | 480 | 480 | 550 |
| **All** | **9,115** | **8,313** | **6,650** |
| Between nodes, by datagram | 21,420 | 18,522 | |

The counts between nodes depend on how many messages came before their receives, and their medians are 32,130 and 31,569.
Valgrind is so slow that the express path closes between exchanges, as it would for a model's allreduce. Giving the ledgers back is not in the count.

**Our estimates from the listings were too good, twice.** We expected 2,000 less from trimming and got 800. We expected 5,100 for an open express path, which takes 5,800.
The look-ups of a peer, which one record replaces, were only about 600 of the 9,115.
Each of the eight starts still checks its arguments, takes the lock and writes its record with the time, in about 180 instructions. With the table of handles and the rings, that is over 2,500 before any matching.

## Times
In us, on 32 quiet virtual cores, in five alternating runs: the median, and the range. One node is measured, and 4x4 is emulated on a kernel bridge. The C programs checked every byte.

| | Before | Trimmed | With the express path | Open MPI |
|---|--:|--:|--:|--:|
| C, 1x16, 8 B | 2.93 (2.38-3.10) | 2.74 (2.69-3.08) | **2.37** (2.17-2.66) | 2.17 (2.14-2.39) |
| 512 B | 4.14 (3.73-4.37) | 3.84 (3.75-4.44) | **3.52** (3.45-3.90) | 5.33 (5.17-5.57) |
| 4 KiB | 8.16 (7.87-9.02) | 8.14 (7.67-8.41) | 8.34 (8.27-8.87) | 29.5 (29.2-31.6) |
| 8 B and an allreduce | 4.21 (3.85-4.48) | 4.23 (3.84-4.41) | **3.76** (3.45-3.98) | 5.07 (4.69-5.18) |
| `use mpi`, 8 B | 3.56 (3.44-9.81) | 3.55 (3.33-3.62) | 3.53 (2.92-9.74) | |
| 4 KiB | 10.2 (9.4-10.3) | 9.6 (9.5-10.4) | 11.0 (10.5-12.0) | |
| mpi4py, 8 B | 23.3 (22.9-25.6) | 23.4 (21.9-57.5) | 23.1 (22.2-29.9) | |
| 32 KiB | 57 (52-59) | 55 (53-59) | 56 (54-64) | |
| C, 4x4, 8 fields of 512 B | 136 (119-153) | 135 (129-163) | 138 (135-148) | |
| 8 fields of 4 KiB | 237 (224-292) | 224 (208-266) | 261 (238-275) | |

**The trimming gains no time that shows above the noise.** The express path gains 8 to 14% on short halos that stay inside a node, and is still behind Open MPI at 8 bytes.
Where it cannot serve, it lost up to 16%. We suspect the attempt that each call makes first, and did not profile that. mpi4py asks for threads, and so never takes it.

## Why the express path is a patch
It saves 0.4 us, for ranks whose neighbours are all on their node. A step of the main job waits for the ranks whose neighbours are not, and those would only pay.
It is a second copy of matching, with a rule that every use of the lock must keep. The fault simulator does not run it, nor have the tests. It does not serve shared rings, and records a wait twice if that falls back.
It would be worth finishing for jobs of one node, with a memory of failed attempts. The patch applies to 486979e7.

## The alarm of a batch
A held frame must leave within 50 us if its rank computes. We looked for a way to keep that without setting and clearing a timer for each halo, and **found none**.

A halo of 8 fields makes 2.03 calls to set the timer, at either size, so the alarm is hardly ever moved. On a quiet core of this virtual machine:

| A timer of 55 us | us |
|---|--:|
| Set | 9.2 |
| Clear, or move beyond the next tick | 8.8, 9.0 |
| Let it ring, with no thread to wake | 18 |
| Set and clear one of 20 ms instead | 0.6 and 0.5 |

Unless some core is watching the clock, only the hardware's timer can interrupt a computing rank in time. It must be written once before the rank may compute, and once more so that it does not ring. So the promise costs 18 us here.
With the bare exchange's 41 us that is 59, and the target of five times the best peer's speed allows about 63. That leaves 4 us for 64 requests.

| Way | Verdict |
|---|---|
| Clear it after the writes, while the rank would wait anyway, unless it is about to ring | [Built](late-clearing.patch), and lost. On 16 busy cores 4x4 took 121, 109, 102 and 106 us, against 86, 97, 107 and 93. It rang in about 2% of the halos, which tripled the context switches |
| Never clear it | A ring costs twice as much as clearing, and interrupts the step |
| Send the first frame at once, marked so that its receiver asks for the rest | One more write for each peer, which is 30 us |
| A thread that watches the clock on an idle core | A node with a rank on every core has none |
| One timer for a node, which the first holder sets and the last clears | Not built. It lowers the mean, but a step waits for the ranks that pay, and clearing it from another core does not stop the interrupt |

A halo of one field holds nothing, and sets no such alarm.

**One copy for each frame between nodes** was not built. A message is copied once to be summed, and again into the record that is kept. All plain copies together are 4.8% of a profile of 8 fields of 4 KiB, and the kernel is 59%.
