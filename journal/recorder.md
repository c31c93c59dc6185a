# The flight recorder, and one report for a failed job

## The recorder

**Where.** In `shoal::raw`, not at the C entry points. There the engine's lock is held, so a slot has one writer under
`MPI_THREAD_MULTIPLE` without an atomic operation, and C, Fortran and Rust are covered at once. The price is that a
record says `allreduce #12 (8 bytes, Min of F64)`, not `MPI_Iallreduce`, and that local calls have none.

**What.** 4 KiB a rank: totals, and 60 records of a cache line, each a sequence lock. A record is written before its call
starts, so one that crashes on a bad buffer is there. Polls are counted, not recorded. The ring passes over calls that
have not returned, or a busy thread would erase the stuck one.

**Cost.** Measured with the release profile, with the machine otherwise idle: medians of 41 batches of 5,000 calls, in ns.

| | Before | Two clock readings a call |
|---|---|---|
| 8-byte allreduce, 1 rank, three runs | 114, 125, 154 | 162, 169, 166 |
| 2 ranks | 442, 380, 377 | 417, 418, 453 |
| 16 ranks | 1,779, 1,824, 1,521 | 1,808, 1,740, 1,461 |
| Irecv, Isend and Waitall together, 2 ranks | 565, 527, 526 | 668, 670, 643 |

That is about 40 ns a call, over the budget of 30. The wrong guess was that the cycle counter is nearly free: `rdtsc`
takes 14 ns here. So a blocking call now reads it on entry only once it has to wait, when it delays nobody, and a call
that never waits reads it once. The slot's bounds are checked once, not at each store. A crowded process still reads the
clock first: it may lose its core in the first step, and that time must not count as computing.

After that, with the hooks of `--report` and `shoal status` in as well (fifth best batch of 41; five runs each):

| | Before | After |
|---|---|---|
| 8-byte allreduce, 1 rank | 112 to 116 | 152 to 159 |
| 2 ranks, in the runs whose cores were close | 365, 378 | 388, 399, 414 |
| Irecv, Isend and Waitall together, 1 rank | 398 to 407 | 501 to 508 |

So it costs about 38 ns a call with one rank, and 20 to 35 with two: **the budget of 30 is missed.** A later
check on one pinned core gave 111 ns before and 149 after. Working out the deed before taking the lock, to spare a copy of the
action, left that at 149 and slowed nonblocking messages, so it was not kept.

## The report

Every rank with a fatal error printed a line. Only the chosen design was built; the others fell on paper.

- *Fold lines in the launcher.* It would not work under Slurm or Hydra.
- *Rank 0 reports.* It may be the one that died, and 32,767 would write to it.
- *Flood claims, and the lowest wins.* About 20 datagrams a rank for each improvement, and nobody knows when it is over.
- *Chosen:* a lease in shared memory picks a speaker for each node. Speakers ask a short ladder of nodes for the floor
  and heed the highest that answers. The winner asks every node for its slots, prints, and aborts as before.

Nothing is lost to it: every right lapses, and after a bounded time a rank prints unless its node has heard that somebody
has. A silence has used up to 7.7 s of the 10, so then the whole inquest gets 0.9 s; otherwise it gets six times that,
which 1,024 ranks on 2 cores may need. Under load the price of a missed limit is an extra report, at most one a node.
A rank that was left out never asks for the floor: the job goes on, and may need it later.

Measured in `tests/suite/inquest.rs`, on a busy machine: one report each for a killed node, a killed rank and a
mismatch at 1,024 ranks, also on 2 cores; one for each side of a cut; one when all three common clerks were killed.

Under Hydra, when a rank is killed, the report races with the launcher, as the old lines did: it came out in one run of
two, and they in one of three. Missing: the last calls of a node that died whole, and one report for errors before `MPI_Init` has returned.
