# The last confirmed checkpoint reaches the disk, and stays there

**The problem.** Three ways lost work that a wait had confirmed.

| Way | Measured at the second release |
|---|---|
| A rank dies and no spare is left | Step 500 was confirmed and whole in the survivors' memory. The next job began from step 10 |
| A model stops at SIGTERM, after a commit and a wait | About step 350 was confirmed. The next job began from step 10 |
| The result is lost behind `srun`, Hydra or `mpirun` | The ranks had finalized, so the checkpoint had been removed |

## A job that may be about to end

| Option | Verdict |
|---|---|
| Shrink, take the inventory, and write as an ordinary pass does | The first plan, not built. It needs a quorum, so a job of two nodes that loses one to a power cut would drop a checkpoint of which the other has every byte. A second fault fails it, and it cannot run beside a living model |
| Write every commit | Keeps the disk busy for the whole run |
| **Each rank writes what it holds, and whoever finds all files makes the mark** | Chosen. It sends no message. The cost is that a ward's file may be written twice, after all own files |

Four things had to be right for that.

- **Ranks differ on what is confirmed.** A fault in the confirming allreduce leaves some at n and some at n + 1. Those that have entered it write both. The mark needs a rank that knows, and the last writer may not be one. So a rank that knows leaves a file, `vouched`.
  Without that, a rank that is cut off could mark n + 1 while the others go back to n and undo their output.
- **Finding the last writer must not list the folder.** That would be a billion entries among 32,768 ranks. Each rank looks at the files after its own until one is missing, which takes about N ln N looks in all if they finish in a random order (calculated).
- **A recovery picks the latest whole checkpoint, which is mostly unconfirmed,** and mends only that. After a second loss, the confirmed one had a gap and the other had no voucher. So the choice now counts as confirmed at once. If a fault had cut its copies short, the recovery first waits for those.
- **The write runs in the background,** so that a stalled disk cannot hold up a job whose spares have come. Its memory may then be used again. So the writer checks the old checksum as it computes the new one.

## A model that stops short

The first idea was to notice the request to end. But a model may stop at SIGUSR1, or by its own clock. So the end of the loop always writes the last commit, which costs a job one more write.
`MPIX_Checkpoint_sync` does the same at any time.

## A job that has finished

Shoal's launchers used to keep the folder until they knew the status, and then remove it or put it back. No other launcher can. Now the last rank renames it `finished-*`, and it stays until a later job has saved a checkpoint of its own.
A chain of jobs with `SHOAL_RESUME=on` behaves as before. `SHOAL_RESUME=finished` reads the folder where it is: renaming it back would have left a failed attempt looking like an unfinished job.
The launchers' part is deleted. The price is one checkpoint's room after the last job.
