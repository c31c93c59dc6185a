# A certain deadlock is an error

**The problem.** A ring that sent 40,000 short messages before it received hung for ever, with no word. A rank that received before it joined a broadcast hung for an hour. Both programs are wrong by the standard, and both run under MPICH.

| Way | Verdict |
|---|---|
| A default deadline for messages | It ends right programs whose peer only computes for long |
| Run the search of `shoal status` from a stalled rank | It finds every cycle. But it reads snapshots at different moments, which is enough for advice and not for ending a job |
| Count all messages of the job in two waves | It sees only a job that is stuck as a whole, and misses counters in shared memory |
| **Widen the probe that already proved waits on finalized peers** | Chosen. It is a proof, and sends nothing until a process has been idle for 20 s |

- **Collectives need no accounting.** No rank leaves one before all have entered. So the rank that is absent begins the probe, and names the call. A cycle through two collectives and messages as well is not found.
- **Only the lowest rank of a cycle of messages begins.** Otherwise every rank that waits for rank 0's output would query it. It does not if it receives from any rank: an idle server then opened a channel to each.
- **Threads make it a guess,** so that only warns. A Rust program declares no level of threads, and the thread of a file's nonblocking calls is not the program's: both count as threads.

## Late packets were taken for lost ones

On crowded cores `shoal status` blamed a link in 8 to 13 looks of 40, though the kernel dropped nothing. The count of datagrams that were absent at two ticks in a row mixed different datagrams, and one that turned up later was never set against the count.
Now only as many count as have been missing at four ticks in a row, and a late one pays for the next. The same goes for TCP's repeats, whose duplicates are reported a round trip later.
