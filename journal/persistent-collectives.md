# Persistent collectives

*Superseded in part by [the present design](../docs/design/failures.md): a stalled annex is now reported to the node's agent, and keeps no vigil.*

**The problem.** MPI lets ranks start their persistent collectives in different orders, and between other collectives
in any order. A group numbers its calls as they start, and each lane runs one at a time, so on the parent two ranks
with different orders would report a mismatch.

**Options.**
1. Send them as messages on private tags. That is a second, flat implementation of every collective.
2. Give each its own lanes inside the parent. Each would still need its own shared memory, numbering and early
   frames, and the vigil would need to know of them: that is a group in all but name.
3. A hidden duplicate for each. The doubt was its room, which is 256 MiB of address space.

Only the third was built. Rooms are sparse, so the doubt was unfounded. Measured with 3,000 allreduces of 8 bytes, each
started once, two runs on a quiet machine:

| | One node of 2 | Two nodes of 1 |
|---|---|---|
| `MPI_Allreduce_init` | 8 to 12 us | 11 us |
| Held by each, per process: heap, shared, page tables | 6.2, 4, 5 KiB | 6.3, 4, 5 KiB |
| Start and wait | 0.72, 0.42 us | 5.20, 4.99 us |
| `MPI_Iallreduce` and wait, in the same runs | 0.85, 0.45 us | 5.33, 5.04 us |

A large call also keeps the scratch and the pages of shared memory that its plan touches, until it is freed. Each annex
is one mapping, so Linux's default `vm.max_map_count` allows at most some 65,000. Since [rooms are mapped in pieces](address-space.md), one that is in use takes two to four.

**Sharing a fate.** An annex passes its verdict to its parent and the parent to all its annexes, inside each process.
Only the parent floods. Stalled annexes would each probe the same tree in the same beat, and a burst that overflows a
socket looks like silence, so only the 16 oldest and the one that the caller blocks on keep a vigil. That is a
precaution: it was not tried without. With it, 3,000 calls waited 9 s for a late rank and accused nobody, and all 3,000
failed within 10 s when a member was killed or stopped (six real processes, on a busy machine).

## Found on the way

- A probe did not count as waiting for the network, so it saw another node's message only in the round of chores that
  comes once a millisecond. Send, probe and receive between two nodes took 503 us, and now takes 4.7 us (measured).
  mpi4py receives every object that way.
- mpi4py's `testMProbe` tests a matched receive from itself once, and then frees its buffer. Our data came a pass later,
  into freed memory. A message to oneself of up to 128 KiB now follows its pull at once.
- Partitioned messages also match in order of creation. Hashing the tag and the ordinal into a private tag could
  collide, so the receiver picks a private tag and tells the sender.
- Requests of three kinds made a nonblocking call about 15 to 25 ns slower: 185 ns became 198 to 213 for a lone
  process's `MPI_Iallreduce` and wait (measured, pinned). That has not been won back.
