# Proving plans

**Problem.** Six collectives, every root, dozens of variants and any placement are too many cases for real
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
And shared clocks were not enough for the ring allreduce, which grew past 40 GB and was stopped. The guess was that each
rank awaits a strand of its own and so parts from the others. Now clocks join again when a meeting tells all that they knew,
and each counter keeps its last 16 signals. It still ran out of 18 GB, so the cause is not established.

**A plan that was unusable.** The flat all-to-all would have needed 32,704 connections a rank. It is now offered up to 4,096
ranks.

**`make proofs`** takes every candidate of every collective on 512x64, on 511 and 513 nodes of 1 and of 48 to 80 ranks, and on
32,767 ranks dealt to 512 nodes. Sizes are 8 and 100,008 B, or 8 and 1,536 B a block; links are 50 us and 100 Gbit/s; there is
one root, and nobody works in place. That is about 1,300 proofs. [proofs.txt](proofs.txt) lists those that have been run, with
their times (measured, 3 or 6 threads at the lowest priority on an overloaded machine). **What is not listed there has not been
proved at this size.** The transpose at 512x64 is 455 million steps and took 100 s and about 8 GB.

**Not proved yet.** `make proofs` has never run to its end, and may need far more than 40 GB. These ran out of the memory that
they were given: the ring allreduce (18 GB); on uneven nodes, an ordered allreduce of 100,008 B (18 GB) and a late variant of the exchange
or the tree (7 GB); and the ordered reduce-scatter on the cyclic placement (18 GB). That last is the plans' own fault: each
rank holds an operand for every rank, 786 KB, which is 26 GB in all.

**Known weakness.** The sweep over 1 to 70 ranks gained nothing: 18 minutes of processor time on a busy machine, a third of it
in the allocator. Retrying after a lapse has no bound on memory. Slower links cut streams into more rounds, which
is proved only on small groups.
