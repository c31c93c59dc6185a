# Proving plans

**Problem.** Every collective, every root, dozens of variants and any placement are too many cases for real
processes, and a race in shared memory may never show on one machine.

**One schedule is enough.** A strand never chooses, a send never waits, and each counter and channel has one writer.
So the checker runs the plans once with vector clocks, and explores no interleavings. An await acquires only the first
signal that satisfies it, since that is all that it can rely on. Messages carry no clocks: they order nothing in memory.

**Intervals of symbols.** Memory is a map of intervals, so a buffer of 4 GiB costs what its steps cost. Collectives that
only move data share one term, all inputs end to end, so an allgather's output is one piece and not one a rank.

**A rule that was too weak.** At first data was kept only off the counters that the plan used. Shared space is reused
by later calls with other strands, which would take that data for a mark. Now no plan may write on any counter.

## Reaching 32,768 ranks

The first checker took 0.4 us a step, and found no flaw in the first five algorithms; `tests/planted_bugs.rs` shows that it
can. At 512x64 it kept an interval for each of a billion pairs of ranks, and copied a clock of 2 KB and a set of 4 KB at each
signal. Every step of every rank is still run, but less is kept:

- **Inputs and results are functions** of an offset (`meaning.rs`, the only file that knows the collectives). Blocks are
  numbered by seat, so a slab is one piece for each sender however the ranks are placed.
- **Outputs are checked as they are written.** A right first write leaves a note of its rows. Reading those bytes, or any
  other write, turns the notes back into memory, so races there are still found. At the end the rows must tile the buffer.
  That adds a rule: no plan writes a byte of the right result twice.
- **A cell is what one step wrote.** A strided read leaves one record on it and does not cut it up.
- **Clocks are shared.** Only an await changes what a strand knows of others, and the ranks of a node mostly await alike.
- **Old signals are forgotten.** An await of one learns nothing, which can only raise a false alarm. A flaw after such a
  lapse is therefore tried again with four times the memory.
- **Who has started is runs of seats.** As a bit set, tests for subsets took 24% of the ring allreduce's time.
- **Nodes run on threads**, and messages are carried over whenever all have stopped.

**Wrong guesses.** The three-hop allreduce's 25 s were mostly planning: each rank sorted all ranks to find a range's values.
And shared clocks were not enough for the ring allreduce of 8 B, which grew past 40 GB. Letting clocks join again at a meeting,
and keeping each counter's last 16 signals, did not cure it. The likely cause is that a strand with only empty slabs runs far
ahead, so that its signals are forgotten and the proof is retried with ever more memory. Now a counter keeps the signals of its last
16 clocks, but the call of 8 B has not been tried again at full size. That of 100,008 B needs no retry, and takes 8 GiB.

**Plans that were too large.** The flat all-to-all would have needed 32,704 connections a rank. It is now offered up to 4,096
ranks. The ordered reduce-scatter on a cyclic placement kept an operand for every rank in every rank, 786 KB each and 26 GB in
the checker. Now a rank lists them only while it writes a round in which it finishes a share.

**`make proofs`** crosses every algorithm with every collective that it serves, ordered and free, on four layouts: 512x64, 511 and
513 nodes of 1 and of 48 to 80 ranks, and 32,767 ranks dealt to 512 nodes. Each cell is the variant that selection chooses when the
algorithm is forced, with loans and without. Each has a process of its own, under a limit of 20 GiB. [proofs.txt](proofs.txt) has a
line for each (measured, at the lowest priority on a busy machine). They take about three hours of processor time, and at most 16 GiB.
They were run several at a time from the list that `make proofs` takes. No flaw was found. When a plan changed, its cells were run again.

A cell has one size, in [cells.rs](../crates/sim/src/bin/proofs/cells.rs): a few bytes for the algorithms of small calls and for the
ring allgather, and otherwise 100,008 B, or blocks of 1,536 B in an allgather, 104 B in an all-to-all and 4,001 B in a gather or scatter.
The main job's own transpose, 1,536 B a pair on 512x64, has a cell too. Counts are random, and often zero. Links are 50 us and 100 Gbit/s,
there is one root, and nobody works in place. Some pairs have no cell because selection does not offer them here: Bruck's and the flat
all-to-all, the chain's ordered reduce and scan, the ordered halving except on 512x64, and the variants for a single node.

**Too large for 20 GiB, and so proved smaller.** The transposed scan has 808 B, so that 101 nodes own an element and not all. An owner
holds a row for every rank, and if order matters one of its ranks writes out about 250,000 steps at once, which is a cost in the library
too. On the cyclic placement, the ordered reduce-scatter by owners has 184 B, and the other calls with counts have blocks for a few hundred
ranks at most. In the alltoallv one rank in eight has blocks, for one in 61, and every pair of nodes still has a run.

**Not proved at this size.** The ring allgather with several pieces abreast: at 1,536 B it was stopped after 10 minutes of processor
time. An alltoallv that lends. Slower links, which cut streams into more rounds. Other roots, and calls in place. `PROOFS=--all` takes
every radix at every size; an earlier checker passed 682 of them, mostly of the exchange and the tree, and it has never run to its end.
All of these are proved on small groups.

**One sweep instead of two.** The test of gathers, scatters and scans is now part of the test of every algorithm. Checked by somebody
else, from the tests alone: the seeds, layouts and cases are the same, every candidate is still proved, and so must every algorithm be.
One assertion is looser. `straight`, `owners` and `transposed` had to be proved by gathers, scatters or scans, and all others by the
other collectives; now any collective will do for any algorithm. So one that serves both kinds could stop being offered for the
others unnoticed.

**Known weakness.** The sweep over 1 to 70 ranks takes 17 minutes of processor time. Its profile is flat but for a fifth in the
allocator, and neither `opt-level = 3` with fewer codegen units nor a larger cache in the allocator gained anything. Only the limit on
the process bounds the memory of a retry after a lapse.
