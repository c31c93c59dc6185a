# Whose memory a single copy read

**The problem.** A reader checked once that a pid showed the lender's token, and cached the answer. If the lender then
called `exec`, or died and its pid went to another thread or process, `MPI_Recv` succeeded with that process's bytes.

| Option | Verdict |
|---|---|
| Check a pidfd after the read | It sees a death, but not an `exec` |
| Read the token again after the data | Twice the system calls |
| Hold `/proc/PID/mem`, which is tied to one address space | It copies twice, and takes a descriptor for each neighbour |
| **Read the token in the same `process_vm_readv`** | Kept. The kernel looks the pid up once a call |

The check lies in the one function that makes that call ([token.rs](../crates/os/src/token.rs)). So data, the descriptions
of scattered buffers, the rest of a short read and the trial at start-up all have it, and nothing is cached.

**The token had to move.** It lay in the node's shared memory, which a forked child has at the same address, as every rank
does where addresses are not randomised. It now has a private page that `fork` leaves out.

**The price** is one more page to pin in each read of up to 64 KiB. All-to-alls inside a node, in microseconds (measured):

| | Before | After |
|---|--:|--:|
| 2 ranks, 64 KiB a pair; best of 11 runs, busy machine | 10.8 | 11.1 |
| 2 ranks, 1 MiB a pair; the same | 291 | 307 |
| 16 ranks, 64 KiB a pair; median of 9 (range), quiet machine | 293 (269 to 841) | 312 (275 to 812) |
| 16 ranks, 1 MiB a pair; the same | 10,600 (9,440 to 22,400) | 9,800 (9,380 to 20,800) |

So it costs about 3 to 5% of a single copy. Longer reads would win that back, but would keep small calls waiting longer.

**Why nothing found it.** The tests and the audit kill ranks, and a dead pid makes the read fail by itself. None called
`exec`, and no pid came round again within a run. The simulator names lenders by process number, which is never reused.
[lenders.c](../tests/programs/lenders.c) now does the `exec`.
