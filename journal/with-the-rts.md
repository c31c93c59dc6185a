# Long messages between nodes

**The problem.** Halos of 256 KiB had about half of the best peer's speed between nodes. Intel MPI writes each message whole inside `MPI_Isend`. Shoal announced it, waited for the CTS, and sent fragments from two copies.

All times are emulated on a kernel bridge, on virtual Zen 5 cores, in us for one exchange with four neighbours. The machines were busy, and equal builds differ by 10%.

## Where the time goes
One exchange of 256 KiB on 4x4, with only the neighbours on other nodes. Calls and packets are a rank's, counted by tracepoints.

| | Writes | Reads | Packets | In `MPI_Isend` | In the wait | All |
|---|--:|--:|--:|--:|--:|--:|
| Intel MPI | 2.5 | 8.8 | 39 | 448 | 419 | 923 |
| Rendezvous | 11.2 | 19.3 | 62 | 441 | 1,061 | 1,513 |
| Eager | 3.6 | 8.3 | 40 | 728 | 461 | 1,229 |

So the rendezvous loses in writes and waiting, and an eager message in its two copies: the snapshot that is summed, and the one that is kept for resending.

## The options

| Way | 256 KiB, 4x8 | 1 MiB, 4x8 | Verdict |
|---|--:|--:|---|
| Intel MPI | 1,052, 1,117, 1,077 | 8,698, 9,540, 8,971 | |
| Rendezvous | 1,975, 1,708, 1,826 | 9,701, 9,986, 10,369 | Kept beyond 256 KiB, and for want of credit |
| Eager up to 256 KiB | 2,091, 1,949, 2,018 | 10,063, 10,372, 10,696 | No gain. The rows below have it too |
| With no passes inside `MPI_Isend` | | 10,416, 10,174, 11,354 | The passes are kept, though their gain is within the noise |
| With a copy of each fragment, and no lingering | | 10,586, 10,635, 10,942 | Kept. See below |
| With 8 MB of buffers for resending | 2,303, 2,058, 2,257 | 10,755, 9,973, 11,402 | No: page faults were not the cause |
| Eager up to 1 MiB | 2,411, 2,255, 1,931 | 12,865, 12,900, 12,098 | No |

All of Shoal's rows but one let a send *linger* for its acknowledgement while its rank was still receiving, which spares the kept copy. That gained about 4%, and was taken out:
if its receiver left meanwhile, a send that had been delivered would have been taken for hopeless. A send that always lingered waited a second for each acknowledgement.

## What was built
[The message goes with its RTS](../crates/engine/src/p2p/send/with_data.rs), on credit, straight from the program's buffer. One pass gives its checksum and its guard.
The send ends at the CTS, as it did before, and that frame acknowledges the data, so no copy is ever made unless the connection breaks. A copy that is made then is summed afresh, and the guard shows any change.
A short synchronous send uses the same frame.

Granting room from each posted receive was weighed and not built. It costs a write for each receive, and a sender that comes first must still fall back on the RTS.

On 4x4, with an unoptimized build against the release before it, two runs each in turn:

| 256 KiB | Other nodes only | All four neighbours |
|---|--:|--:|
| Before | 1,145, 1,270 | 1,380, 1,395 |
| With the RTS | 1,013, 1,001 | 1,205, 1,225 |
| Intel MPI | 826, 839 | 938, 979 |

**On 4x8 it showed no gain:** 1,580 and 1,625 against 1,556 in the quiet runs of [a later series](batches.md#where-it-stands). That build had other changes inside the node too, and the cause was not traced.

**What is left.** The receiver reads into a buffer of its own, sums that, and copies it. Reading straight into the posted receive needs the transport to match tags. The CTS is one more write for each message.
