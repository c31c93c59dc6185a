# Waiting on crowded cores

**Problem.** On the testbed's 4x64, with 256 ranks on 28 cores, an 8-byte allreduce took 1,200 to 1,900 us against Intel
MPI's 310, although both wait by yielding. A turn round a core's nine ranks takes only 50 us.

**Cause.** The first guesses, a bad spread over the cores and too dear a pass, were wrong. A trace of one core showed
that ranks did not take turns: one that had worked for 25 us was passed over until the others had used as much. MPICH's
Hydra gives each rank a session, Linux makes each session a scheduling group, and a yield hands the core on only within
a group. Intel's launcher keeps its ranks in one.

A bare barrier of 4x64 processes, with 40 us of work at each leader and a 50 us hop (measured, one run each):

| Waiting | One session, us | A session each, us |
|---|---|---|
| everybody yields | 166 | 553 |
| the same, with slices of 100 us | | 948 |
| the same, each bound to a core | | 542 |
| everybody sleeps on a futex | | 591 |
| everybody sleeps, and one in 8 wakes the others | | 418 |
| one in 2, 4, 10 or 16 polls, and wakes the others | 194 (10) | 378, 298, 253, 241 |
| one in 10 polls, each ten bound to a core | | 171 |

**Chosen:** squads, in which a sentry polls and the rest nap. In the library, on the testbed (emulated):

| | Allreduce, us | Transpose of 0.375 MiB, s |
|---|---|---|
| 4x64 under Hydra, yielding | 1,208 to 1,895 | 0.120 |
| squads of 4 | 352 to 440 | |
| **squads of 8** | **332 to 418** | **0.064 to 0.077** |
| squads of 16 | 457 to 540 | 0.071 to 0.080 |
| 4x64 in one session: yielding, squads | 172, 245 | 0.100, 0.073 |
| 2x24 under Hydra, 2 to a core: yielding, squads | 146, 171 | |

So squads form only where ranks are in different scheduling groups, and at least 4 to a core.

**What did not help.** One futex call for a whole squad, in place of one for each member, made no difference beyond the
noise (366 to 384 us). Nor did dropping the nap's timeout.

**What bounds it.** The last rank of a node leaves 200 us after its leader: a core gets up to 13 ranks, and each costs
about 15 us to wake, run with cold caches and put back. Binding squads to cores would mend both, as the bare barrier
shows. It was not taken, because it would take load balancing from the program and put a transpose's leaders on two
cores. **The bar of 1.1 times Intel MPI is missed under Hydra.** In one session we are at 172 us against its 310.
