# The test of 100,000 communicators failed on a slow machine

Found by CI, twice, on a machine whose host took half of the processor time. One failure was the job's limit of 300 s. The other's output was not kept.

**Cause.** The test: its job takes 50 to 100 s on a usual day, so the limit that should only end a hang judged the machine. The library was measured against release 8e622f71, in turns, at a load of over 100:

| For each 5,000 communicators | 8e622f71 | Now |
|---|--:|--:|
| Seconds, in 8 batches | 2.2 to 4.0 | 2.5 to 4.6 |
| System calls of the job, with its start | 1.88 million | 1.95 million |
| Most growth of a rank after 20,000, in bytes | 1,272 | 3,464 |

The test allows 16 bytes a communicator, which is 320,000 there. The new build had no link-time optimisation.

**Fix.** The program prints a line every 500 communicators, and the job counts as hung if it prints none for 150 s (`Job::reporting_progress`). So a hang still fails within 300 s. The work and the limit on memory are unchanged.
The program [bounds its own time](../changed-tests.md#changes-since-f18eb03a), so a slowdown fails too.

**Test.** `a_hundred_thousand_communicators_of_every_kind_leave_memory_level`.
