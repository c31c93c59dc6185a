# Tests that do not judge the scheduler

**Problem.** Tests failed with nothing wrong in the library. A busy machine [made a true straggler](bugs/report-blames-innocent-ranks.md) of a rank that a test
took for innocent. Resident size [varied with huge pages](bugs/huge-pages-passed-for-a-leak.md), and [with who got a core](bugs/strided-test-measured-the-scheduler.md).
All figures here are measured, on 32 cores at a load of 30 to 125.

## Stragglers

That no innocent rank is named is now judged on [recordings of real jobs](../tests/recordings/record.sh): traces for the report, and samples for `shoal status`.
The first set that was recorded is the one kept. They have 384 ranks on 12 cores, so the crowding of the live jobs but not their 1,024 ranks.

Recordings alone would not test how the library measures. So the live jobs all stay, with these checks:

| Was | Is |
|---|---|
| The report's lateness is 40 to 100 ms, and its waiting 666 to 1,666 ms | The same lower bounds, and both equal what the run's own trace gives, to three figures |
| The report blames nobody for a slow link or one stall | It blames nobody unless a report made from the run's own trace does |
| `shoal status` names no straggler in a healthy job, or behind a slow link | Only the links are judged there. A new job shows that 0.1 s of waiting in a call is not taken for lateness |

Tests that want a late rank named are still live, since noise is far from hiding it. A trace lacks the time before a rank's first call, so a long stall just there could still fail the second row.

| Planted in the judging | Fails |
|---|---|
| `shoal status` asks no share of a step or of the median | The recorded sums behind a narrow link: 189 ranks are named |
| It takes a rank's worst interval and not its best | Those behind a long link: 20 are named |
| The report excuses no stall | The recorded stall |

## Memory

Tests of leaks and copies now [count allocations](../tests/programs/held.h), with the same limits and workloads. The heap alone would have been looser than resident size,
so private mappings and touched shared pages count too. This is the share of its limit that each test used, in six runs:

| Test | By resident size | By counting |
|---|---|---|
| `churn` of communicators.c | 0.13 to 0.15 | 0.03 to 0.04 |
| `churn` of groups.c | 0.12 to 0.14 | 0.00 |
| `interleaved`, `disordered` | 0.05 to 0.10 | 0.04 to 0.09, the same in every run |
| `no_second_buffer`, one node | 0.00 to 0.01 | 0.00 |
| The same, two nodes | 0.09 to 0.55 | 0.05 to 0.46 |

Planted by wrappers of the MPI calls, these all failed their tests: a leak of 16 bytes a communicator in groups.c, one of 512 bytes or of a mapped page in communicators.c,
and a packed copy of a strided input. The third case of `disordered` had no plant.

**Counting did not steady the last row.** What a channel holds until it is acknowledged really does depend on scheduling, up to 4 MiB of the 6 allowed.

**It failed for the floods,** which keep resident size. The heap reserves about 16 MiB that a receiver hardly touches: one of early broadcasts counted 16 MiB and grew by 1.2 to 3.4, against a limit of 8.
The other floods' resident growth varied by at most 2.1 MiB in eight runs each, where 4 are allowed.
The tests of a rank's 4 MiB keep it too, since that budget is about resident memory, the allocator's waste included. The one in the suite used at most 2.4 MiB in six runs.
