# A trial of chunked allgathers, tables in pieces and sleeping agreements

A model that wrote none of it read [those changes](few-connections.md) for lost data. **It found no wrong answer, loss or hang.** No image, commit or file on disk has changed.

| Weak place | Verdict |
|---|---|
| A chunk's share of a run is the difference of two cuts, and could be negative | `cut` gives the remainder to the first parts, so each part grows with the length. Holds, but a `cut` that spread the remainder would break it |
| Runs that are empty, of 1 to 3 bytes and of 1.5 MB, in one call | 60 calls on each of three layouts were exact: in place, nonblocking, and with gaps in reverse order (measured) |
| An operation that is free of order has two rows of scratch | The right operand is always one fold, and the left uses the first row again. Holds |
| A table is reduced in pieces, and a fault comes between two | The pass ends before anything acts on the table. All ranks have tables of one length |
| A restore whose table of files takes several pieces, with an environment of 120 KB | 4,200 files that the set-up empties kept their records through a lost keeper and a rehearsal (measured) |
| A lease is found by selection | It gives what sorting gave, also with no electors. An age fits 64 bits |
| A rank sleeps in an agreement, and is not woken | Six ranks on one core made 100 agrees with late members, and shrank after a crash within 0.21 s (measured) |

## What the tests do not hold

- The test of a restore's memory builds the tables and plans itself. A restore that came to keep another table would pass it.
- The test of connections leaves out its first three calls for the larger nodes.
- The test of pencil columns holds a miss, at 24 times the aim, and says so.
- The keepers now gather in one call, and count on the choice of algorithm. With `SHOAL_ALGORITHM=streamed` they would connect all pairs of nodes again (read, and not run).
