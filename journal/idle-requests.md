# Requests that nothing happens to

**The problem.** A pass looked at every compound request, every pending `MPI_Comm_idup` and every communicator with a pending
collective, and a message passed over every older receive. With 1,000 of them a round trip took up to 100 us instead of 0.6.

## What was chosen
- **A [compound](../crates/engine/src/engine/task/mod.rs) is woken by its parts.** A request's slot names the compound that waits for it.
  A failure, a departure and each beat wake all compounds, since those concern them without ending a part. What follows a hidden
  barrier is now a compound too, and its own list is gone.
- **[Stalled groups](../crates/engine/src/comm/active.rs) take turns.** Nothing announces that a counter has been raised, so such a group
  must be tried. If more than 4 have work, those that 64 passes have tried in vain are tried one to a pass. A pass that comes
  before a sleep still tries all, so no wake-up can be lost.
- **[Receives](../crates/engine/src/p2p/receive/posted_queue.rs) that a message has passed over are filed by pattern**, if there were more than 32.
  A halo's receives stay in line, and pay for no hashing.

## Measured
[bench/idle.c](../bench/idle.c): a round trip of 8 bytes inside a node, us. The machine was busy with other work, so the two ranks were
pinned, and each figure is the median of three runs, in turn with the old build for 1,000.

| Beside | 1,000, before | 1,000, now | 16,000, now |
|---|--:|--:|--:|
| nothing | 0.66 | 0.60 | 0.54 |
| `MPI_Irecv` on another communicator | 0.70 | 0.68 | 0.62 |
| `MPI_Irecv` on the same | 2.02 | 0.64 | 0.62 |
| `MPI_Isendrecv` | 66 | 0.62 | 0.63 |
| partitioned sends that are not ready | 62 | 0.62 | 0.63 |
| neighbourhood collectives | 93 | 0.62 | 0.63 |
| `MPI_Comm_idup` | 3.33 | 0.73 | 0.69 |
| `MPI_Ibarrier`, each on its own communicator | 109 | **0.82** | **2.3** |
| communicators with no call | 0.60 | 0.57 | 0.59 |

## Options, and a wrong guess
- *A flag by which a waiter asks to be told of a counter* would make stalled groups free too. But a counter's lines are full, and every
  signal would pay for reading the flag. It was not built.
- We first let the chores of each millisecond try all stalled groups. With 16,000 that takes longer than a millisecond, so the
  caller did little else, and a round trip took 293 us. The chores now try 128.

## What is left
A stalled group is still tried now and then, and the beat still goes through every group and request ten times a second. We believe
that to be the 2.3 us, and did not profile it. Messages that nobody has asked for are still searched one by one for a tag.
