# The language of plans

**Problem.** One representation has to serve an 8-byte allreduce in under 2 us and a transpose of 3 TB, be provable
by a checker, and not grow with either. Choices 1 to 4 were made on paper before any code, so they have no numbers.

1. **Shared memory as messages, or as an address space.** Messages through rings would have made the checker trivial.
   But a release to 63 ranks would be 63 writes, not one, and a transpose would copy every byte twice more, since
   leaders could not send straight from what the ranks packed. So plans address a shared space and order themselves
   with counters, and the checker has to prove the absence of races, with vector clocks.
2. **One sequence of steps, a dependency graph, or strands.** In one sequence a rank that waits for a grant cannot
   unpack. A graph needs a vertex for each step, and is hard to read. A strand is a plain loop with one counter; a
   transpose has seven.
3. **Strided steps, or rounds written on demand.** Strides cannot say "the next node, which has a different size".
   A strand is instead a pure function from a round to its steps, written into a buffer that is reused. A small call
   has one round, written once. Copies are merged into strided ones as they are written.
4. **Credit in the engine, or in the plan.** As empty messages in the plan, it costs the engine no code, and the
   checker proves that it cannot deadlock.

**Two lanes in one group.** Running a group's calls strictly in turn would let a nonblocking transpose block the
allreduce after it on the same communicator. So each lane has its own queue. The price is that ranks which disagree
on a count may wait on different lanes and never see each other's signature. The probes of a stalled call carry it.

**Where a group's memory is.** Members could not derive a unique offset from the group's identity without a race on
reuse, and a rebuild has no allgather to carry one. So the node's first member reserves a room and tells the others.

**A wrong guess.** The first design of the all-to-all finished one pair of nodes before starting the next, as the
literature does. On uneven nodes that leaves the largest node's link idle while small pairs finish. Moving the same
fraction of every pair in each round avoids it, and also gives a slab the same number at both ends.

**Against a hand-written loop.** On 1x24, a bare gather and release of 8 bytes, with no checks at all, takes 0.72 us. `MPI_Allreduce`
took 1.29 us in the same minute (measured, one run each; on this machine the latter drifts between 1.3 and 2.8 us).
