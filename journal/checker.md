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

**Figures** (measured, on 32 cores shared with other work). About 0.4 us a step. The sweep over 1 to 70 ranks takes 25 s,
or 12 minutes of one core. The three-hop allreduce on 512 nodes of 64 takes 25 s. It found no flaw in the first five
algorithms; `tests/planted_bugs.rs` shows that it can.

**Known weakness.** An all-to-all keeps an interval for each pair of ranks, which is a billion at 512x64. That needs strided
pieces. The one-hop allreduce at that size did not finish in 30 s. `early_bytes` is what one schedule saw, not a bound.
