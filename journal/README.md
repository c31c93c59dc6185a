# The journal

Why Shoal is as it is. Each entry has a problem, the options with their numbers, and the wrong guesses, and describes the code of its day.
Start with these twenty decisions. [The index](index.md) has every other entry, and [the bugs](bugs/README.md) are an archive. "The testbed" is [bench/testbed](../bench/testbed/README.md).

## Exact and fast collectives

1. [An algorithm is a pure function](plans.md) from a layout and a call to a plan, and flow control is part of the plan.
2. [A cost model picks the algorithm](selection.md), the radix and the leaders, in place of tables of thresholds.
3. [Small blocking calls skip the request and the queue](short-path.md), since a call costs the code and data that it touches.
4. [Small collectives go by UDP](datagrams.md) beside the connection, so a lost packet costs round trips, and not TCP's timeout.
5. [A transpose has three routes](transposes.md), and its staging memory belongs to the node.
6. [Bulk work fits into the waits of a step](pacing.md), so a model keeps stepping during its transpose.

## Messages and memory

7. [A frame is kept until it is acknowledged](channels.md), so a connection is disposable.
8. [What has no credit stays with its sender](early-messages.md), so early messages cannot fill a receiver's memory.
9. [A node shares one sparse file](shared-memory.md), with no lock that a stopped rank could hold.
10. [A checksum is fused with each copy](cheap-guards.md), so a buffer that changes under a call gives an error, and never a wrong answer.

## Failures

11. [One agent on each node gossips heartbeats](membership.md), after a design in which every rank probed had collapsed at scale.
12. [A stuck channel goes round its link](detours.md), and reports it only if no path works.
13. [An agreement outlasts a call that had no quorum](outages.md), so a job rides out an outage.
14. [After a fault every rank is a fresh process](keeper.md), since no detector could make a survivor look like one. [Its keeper holds the checkpoints](checkpoints-in-keepers.md), and [the last reaches the disk](last-checkpoint.md). [A trial](trial-of-the-keeper.md) found eight faults.
15. [Each recovery proves itself](proof-of-recovery.md), or a restart would make forgotten state silently wrong. [A trial](trial-of-the-proof.md) tried to break that.
16. [A rank without a lease runs no instruction](gate.md), so one that was left out cannot write beside its replacement.

## The interface, and how we know

17. [The C ABI is generated from one table](interface.md), and so are the Fortran bindings.
18. [One schedule, on symbols, proves a plan](checker.md).
19. [The production engine runs under seeded faults](simulator.md), in virtual time.
20. [Recorded histories are held against the promises](audit.md), by a checker that knows nothing of the library.
