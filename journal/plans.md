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

## Adding an algorithm, tried

A reader who had not written the planner followed ARCHITECTURE.md to add `star`, a broadcast in which the root sends to
the first rank of every node. It was not kept.

It took two files, one of 49 lines and two lines in the list, and compiled and was proved at the first attempt.
`shoal explain` ranked it and drew it. The model chose it for 256 bytes on 4x1. `SHOAL_ALGORITHM=star` ran it in real
processes, whose report named it. The checker and the conformance test took it up unasked.

What made it harder: the page did not say that an algorithm must bring its own barrier, which tag that takes, or how to run
the checker. It does now. A test listed by name the algorithms that serve only gathers, scatters and scans, so one more of
those would have needed a third file. That list is gone. One wart stays: the fault simulator draws an algorithm by its
position, so a longer list changes what a cited seed means.

## Planning at the extremes

The checker is too slow for thousands of large cases, but planning alone is quick. So 4,000 random ones (up to 32,768
ranks, 4,096 to a node, 30 GB, and hops from 1 us to 50 ms) were planned under every candidate, for three ranks and three
rounds of each strand. That found two things.

- An all-to-all with some 3,500 ranks on each of several nodes outgrew shared space, and panicked. Its ring inside the
  node now has fewer slots above 2,048 ranks. The checker passed rings of one and two slots on 1 to 70 ranks.
- A mark has 32 bits, and only the conveyor checks that. Four cases passed it, each with gigabytes a rank, a hop of at most
  5 us and a link of at most 100 MB/s, which make slabs of a few bytes a rank. Such a call is now [refused](bugs/suspicions-mismatches.md).
