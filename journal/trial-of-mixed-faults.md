# A trial of compression, moves and background progress under faults

By a model that wrote none of that code. All runs were of real processes on emulated links, with a draft build, mostly on two cores of a busy machine. The programs were not kept.

## Compression beside everything else

The suite has [compression](compression.md) off, so it seldom meets batches, long messages that go with their RTS, or libfabric's frames in place. This program had it on, and compared every byte and the holes of each datatype.

| What varied | Values |
|---|---|
| Calls | `Isend`, `Issend`, `Send`, early and late receives, `Mprobe`, wildcards; transposes that block, in place, nonblocking and persistent, with messages beside them; `Alltoallv`, `Alltoallw`, `Bcast`, `Allgather`, `Allreduce`, `Put`, `Get` |
| Buffers | Up to 900 KB, often within 65 bytes of a frame's limit; any alignment; seven strides, drawn apart for sender and receiver |
| Data | Zeroes, counts, smooth doubles, sparse words, land and noise, some shifted off their words |
| Links | Four layouts of 5 to 8 ranks, at 0.3 to 2.5 Gbit/s |
| Faults | Loss up to 3%, corrupt frames, resets, all three at once, or a pause and a cut |

**No wrong byte and no hang** in 61 jobs on TCP and 18 on `ofi:tcp`, of about 4 s each, which checked 36 GiB. Compression was at work: one job received 275 MB by TCP for 565 MB checked, and with it off 507 for 578.
The jobs with loss got through only 1 to 24 rounds. Whether corruption and resets reach libfabric's own connections was not checked.

## Faults in the middle of a move

Three nodes of two ranks had six spares, links of 1 Gbit/s, and 6 MB of state a rank with land in it, so the copies were compressible. Every word was checked at the end.
Each of 40 jobs [drained a node](moves.md). Within a second it met resets, corruption, a cut, a pause or a kill of the old node, the new one or another, a killed model, a second drain, or Ctrl-C to the drain. One had loss throughout.

No job computed a wrong value. The finds:

| Find | State |
|---|---|
| **A recruit that died during the hand-over failed the job at its very end,** in `MPI_Finalize`, 3 times of 3. Only a shrink or a rebuild excuses a dead process, and the one that followed was of a communicator without the recruit | Mended by the author: the survivors of a failed exchange shrink it. Then 24 jobs with kills passed, 7 of them with that loss |
| If the drained node is cut off for good, the job goes on with spares, but `shoal drain` was still silent after 60 s, twice. Probably it waits for that node's keepers, which it could reach and which wait for a quorum | [Mended](moves.md#wrong-guesses) |
| With 3% loss that job ran into its limit of 100 s, after all ranks had the right answer. Without a move it takes 46 s for two commits, 52 s with compression off, and 49 s in the release before | Not new, and not traced |

## Progress while the program computes

The [alarm](no-interruptions.md) is now taken back after each step, and the heartbeat preempts nobody. After random histories of steps, a rank posted a send, a receive or an allreduce, and stayed out of MPI until its peer had finished that.
All 106 rounds ended: across nodes, inside one with `MPI_THREAD_MULTIPLE`, with 2 ms and 1% loss, and with 24 spinning threads on each rank's core, where nobody was taken for dead. The machine was too busy for the times to mean anything.

## Not tried

Real machines, RDMA, aarch64, Fortran and Python, huge pages, more than 12 processes, and moves from a node that limps or by SIGTERM.
