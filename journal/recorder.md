# The flight recorder, and one report for a failed job

*Superseded in part by [the present design](../docs/design/failures.md): the nodes' agents now choose the reporter and collect the records.*

## The recorder

**Where.** In `shoal::raw`, not at the C entry points. There the engine's lock is held, so a slot has one writer under
`MPI_THREAD_MULTIPLE` without an atomic operation, and C, Fortran and Rust are covered at once. The price is that a
record says `allreduce #12 (8 bytes, Min of F64)`, not `MPI_Iallreduce`, and that local calls have none.

**What.** 4 KiB a rank: totals, and 60 records of a cache line, each a sequence lock. A record is written before its call
starts, so one that crashes on a bad buffer is there. Polls are counted, not recorded. The ring passes over calls that
have not returned, or a busy thread would erase the stuck one.

**Cost.** The budget is 30 ns a call. `make recorder-cost` builds a second library that leaves calls off the record, and
runs [calls.c](../bench/calls.c) with each in turn, on one rank. Measured on the quiet machine, best of two to four runs, ns a call:

| | No recorder | Added by a reading or two for each call | Added now |
|---|--:|--:|--:|
| 8-byte allreduce | 117 | 32 | 10 |
| `MPI_Send`, `MPI_Recv` | 146 | 48 | 12 |
| `MPI_Irecv`, `MPI_Isend`, `MPI_Waitall` | 138 | 25 | 14 |
| `MPI_Sendrecv` | 275 | 72 | 23 |
| `MPI_Iprobe` | 95 | 15 | 3 |

The wrong guess was that the cycle counter is nearly free: `rdtsc` takes 14 ns here. The first version read it twice
a call and cost 40 ns. The second read it on entry only if the call had to wait, and cost 38 for the allreduce: a
call still passed its state through three closures, and one pass over the rings counted as waiting.

Now only a call that is still not done after its first pass is timed exactly. It pays for two readings, the first when
it has nothing else to do, and those are not in the table. The stragglers are found from these times alone. Any other
call asks the kernel's coarse clock whether a timer interrupt has come since the last reading, and reuses that if not.
Its time is then a few milliseconds early at worst, which a report in seconds does not show. Reading no clock at all
was rejected on paper: a send after a minute of computing would have seemed a minute old.

A process that shares its core still reads the counter first: it may lose the core in the first step, and that time
must not count as computing.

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

Measured in `tests/suite/diagnosis/crash_report.rs`, on a busy machine: one report each for a killed node, a killed rank and a
mismatch at 1,024 ranks, also on 2 cores; one for each side of a cut; one when all three common clerks were killed.

Under Hydra, when a rank is killed, the report races with the launcher, as the old lines did: it came out in one run of
two, and they in one of three. Missing: the last calls of a node that died whole, and one report for errors before `MPI_Init` has returned.
