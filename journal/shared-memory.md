# Shared memory inside a node

**The problem.** Ranks of a node must meet in about a microsecond, hold no lock that a stopped rank could keep,
leave nothing behind, and be able to sleep without ever missing a wake-up.

## One sparse file
Start-up passes one empty memfd. Every process sizes it to 2^62 bytes and all zeroes is valid, so nobody sets it up.
A group's room is an offset from a counter that only grows, so stale writes of an old group land where nobody
looks, and a new group needs no descriptor passed. The last occupant to leave punches the hole. If an occupant dies,
the pages that the room had touched stay until the job ends.

## A limit on the size of files
Batch systems set `ulimit -f`, and a memfd counts. Each group takes 256 MiB of the file, and each rank has one to itself, so
even a limit of many gigabytes ran out, and 100 MB stopped a job of three ranks (measured). The options, weighed on paper:

- **Raise the soft limit** for the one `ftruncate`. Stores to a mapping are not limited. This is done, and is all that is
  needed where the hard limit is infinite.
- **Reuse rooms in a file that fits.** A limit of 1 GiB would still allow only two or three communicators.
- **A file or a System V segment for each room.** Its maker would have to keep it until all had entered, but a free waits for nobody.
- **One sparse System V segment for the node.** It is no file, and is marked for removal at once, so nothing is left behind.
  This is used under a hard limit. The file then holds only the recorder's slots, 4 KiB a rank.

A segment must be mapped whole, so it has 16 TiB, or a quarter of `ulimit -v`. That would last for only 65,000 groups, so
there a room is used again once *all* its occupants have left, when no stale write is possible. Vacant rooms lie on lock-free
stacks, one for each power of two. Where System V is refused, the file is used as far as it goes, and `shoal doctor` warns.

## Rings
There is one for each ordered pair and lane, polled only once its writer has set a bit. The flag is a stamp in the
frame's own first line. Old payload could imitate a future stamp. Clearing the next stamp on every send, or every
line on every receive, would move more cache lines; the writer instead *reads* the next stamp's place and clears it
only if it would fool the reader. An 8-byte frame takes 170 to 320 ns one way (measured, three runs, busy machine).

## What waking costs when nobody sleeps
A signal is followed by a full fence and a look at one cached word. We expected the fence to hurt. A barrier of 24
threads on bare counters, variants interleaved, medians of two runs (measured, 32 cores, load average about 20):

| | ns |
|---|---|
| all read all, no fence | 1,097 and 1,290 |
| with the fence (kept) | 1,082 and 1,312 |
| with the fence and `cldemote` | 1,115 and 1,302 |
| sweeping all counters on each try, not waiting for each in turn | 1,569 and 1,684 |
| gather to one and release | 1,104 and 1,309 |

So the fence is free here, `cldemote` buys nothing, and sweeping, which we expected to overlap the misses, loses.
A hand-written 8-byte MIN allreduce of 24 threads through `RealFabric` took 1.6 to 1.8 us at load average 30.

Sleepers are woken by a datagram socket and not a futex, since the thread that sleeps must wait for sockets too.
A futex was not timed: sleeping starts after 10 ms, when a few microseconds no longer matter.

## Checked
`crates/shoal/tests/interleavings.rs` compiles the production ring and wake-up files against loom. Five planted bugs
each fail it: no fence before sleeping, no clearing of a false stamp, and three releases made relaxed. The last of
those, on the watcher's bit, survived at first. It takes two signals in a row to show, and the model now has two.

## Single copy
Each process publishes a random token, and a reader trusts a pid only if `process_vm_readv` finds the token there.
Where Yama forbids the call, nothing is lent and data takes two copies. `PR_SET_PTRACER` is not used: it names one
process and its descendants, and a rank cannot tell which ancestor has only the job below it.
