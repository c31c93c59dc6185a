# The address space of an idle communicator

**The problem.** Each communicator and persistent collective mapped its whole room of 256 MiB, though it touched a few
pages. Under `ulimit -v` of 8 GB the 27th failed.

| Option | Verdict |
|---|---|
| Smaller rooms | A transpose needs tens of MiB |
| A small room, and a large one on demand | A node's ranks must agree on it, even when their calls differ by mistake |
| Map a room at its first call | One barrier would make it dear for ever |
| **Map what a plan claims, and unmap idle lanes** | Kept. The file's layout is unchanged, so each rank decides alone |

A plan now says how much shared space it claims, and the checker proves that it stays inside. An idle lane may keep
384 KiB, scratch included. Of the lanes that hold more, the last 8 to run keep theirs
([memory.rs](../crates/engine/src/coll/memory.rs)).

With a fixed 8, nine communicators in rotation took 1,180 us for an all-to-all, against 660 (measured, 2x2, 256 KiB a pair).
So lanes that are seen to be used in turn keep their memory too, up to 64. A longer rotation of large calls pays for its
page faults each time.

| Measured | Before | After |
|---|--:|--:|
| Address space of a communicator after a barrier, 2 ranks | 256 MiB | 72 KiB |
| The same, 64 ranks | 256 MiB | 143 KiB |
| 8-byte allreduce, 1 rank; best of 11 runs | 0.132 us | 0.131 us |
| 8-byte allreduce, 2 ranks on fixed cores; the same | 0.382 us | 0.373 us |
| 8-byte allreduce, 16 ranks; median of 9 | 1.67 us | 1.62 us |

**What is left.** A room still takes 256 MiB of the node's sparse file. Under a hard `ulimit -f`
[a System V segment](shared-memory.md#a-limit-on-the-size-of-files) stands in for that, and it must be mapped whole.
So with *both* limits set there is room for only one group for each GiB of `ulimit -v`, as before, and `shoal doctor` warns.
A communicator in use has two to four mappings where it had one, and Linux allows a process 65,530 by default.

**Why nothing found it.** The tests of memory counted resident pages. The only one that set `ulimit -v` freed each
communicator before it made the next. The cost was known and `shoal doctor` warned of it, but no bound was promised.
