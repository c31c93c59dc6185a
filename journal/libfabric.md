# RDMA through libfabric

**Problem.** TCP takes about ten of a node's 64 cores at 100 Gbit/s, and cannot use hops of 2 us. libfabric reaches every fast network, but reports no failure
and cannot take a transfer back. [The design](../docs/design/libfabric.md) has the result. **Nothing here was measured on RDMA hardware.**

## The seam

| | Outcome |
|---|---|
| A second `Transport`, at the level of frames | Not built. It would need its own numbering, repair, handshake, watchdog and detours |
| Records by RDMA beside the connection, as datagrams go | Not built. Each channel would have two streams to cut records from, and falling back would be a mechanism of its own |
| A `Link` made of messages alone | Not built. Only the peer's process acknowledges, so a pause would look like a broken path. Every name would have to be in the modex |
| A `Link` whose streams begin as TCP | Kept. The search for detours changed by two lines. The connection carries the names, the stream's end, and the queries that tell a pause from a break |

The price is a socket for each channel, as before, and that a job needs IP.

## Memory

Measured by `tests/rdma/memory.sh`, on `verbs;ofi_rxm` 1.17 and soft-RoCE. One rank trades messages of up to 256 KiB with all its peers at once. Private memory includes the pinned.

| Peers | Pinned, MiB | Private, MiB |
|--:|--:|--:|
| 1 | 4.8 | 6.8 |
| 16 | 4.8 | 8.3, and 9.9 in a run that fell back to TCP |
| 48 | 4.8 | 14.7, in a run that fell back to TCP |
| 256 | Not measured: the guest was too slow to start them | |

So **the aim of 8 MiB a rank is missed from 16 peers on.** By arithmetic, a node of 64 ranks pins 310 MiB, against an aim of 256. The queue pairs' memory in the kernel was not counted.

- The pool is 2 MiB of the pinned memory. The rest is `ofi_rxm`'s two sets of 1,024 buffers, whose number is fixed. Buffers of 1 KiB and one shared receive queue keep that from growing with the peers.
  The variables were set together, and not measured one by one. Buffers of 256 bytes would save 1.5 MiB, and put a rendezvous into nearly every message.
- The software providers take more. With 2 peers, `tcp` of 1.17 had 7.2 MiB and `udp;ofi_rxd` 14.2, against 1.8 on TCP. `tcp` of 2.5 takes 19 MiB for one pool of its own.
- With 256 peers, `tcp` of 1.17 had 18.0 MiB, against 3.8 on TCP.

## Speed on the `tcp` provider

Measured on the testbed with `--direct --tuned` and 48 MiB a rank, in three alternating runs. MPICH uses the `tcp` provider of 2.5. **Both machines were noisy.**

| | Shoal's TCP | libfabric 1.17 | libfabric 2.5 | MPICH |
|---|---|---|---|---|
| 4x4, `forecast`'s leg, ms | 296, 319, 278 | 338, 369, 336 | 340, 367, 300 | 315, 575, 327 |
| 4x4, its step beside the transpose, us | 864, 1,034, 782 | 1,102, 1,791, 1,119 | 1,349, 1,462, 997 | 11,527, 11,351, 11,781 |
| 4x4, the median bare allreduce, us | 17, 20, 18 | 36, 61, 34 | 26, 33, 25 | 87, 58, 50 |
| 4x4, a bare transpose, ms | 65, 71, 85 | 86, 104, 128 | 77, 96, 93 | 86, 89, 97 |
| 4x8, `forecast`'s leg, ms | 440, 797, 377 | 611, 526, 574 | 451, 819, 459 | 683, 1,030, 508 |

On 4x4 the leg is within a quarter of TCP's, and level with MPICH's. The bare allreduce is not within a quarter.
On 4x8, 873ffc2 had legs of 315, 474 and 482 ms, so those runs cannot show that TCP is no slower. Its code is the same, since the network is generic in its link, and start-up only lists two folders more.
Two runs of `tidal` on 4x8 over libfabric printed nothing in their 20 s, just before one in which MPICH's allreduce took 25 times as long as usual. Their cause was not recorded.

Messages of 64 KiB would save 0.5 MiB. On 4x4 with libfabric 2.5 they took a transpose from 26 and 27 ms to 33 and 34, so they stay at 128 KiB.
The bare allreduce loses most, since Shoal's own goes by UDP. Datagrams beside libfabric would hide that, and be wrong on an adapter.

## Not built: sending from and receiving into the staging memory

- Each rank would have to register the node's 128 MiB. Linux counts that against every rank's limit on locked memory, and the pages could never be given back.
- A receive cannot be cancelled, so after an error a call's chunks would have to stay leased until every rank had closed its endpoint.

So each byte is copied once more at each end. On an adapter those two copies will be much of the cost of bulk data, and they are the first thing to measure there.

## Hops of 2 us

Calibration replaces a figure by the usual one unless it is four times off. So a message of 2.6 us counted as TCP's 10, and a hop of 3 us with it. An adapter now has usual figures of its own:
1 us a message and 8 GB/s a core. **Those are guesses.** The simulator charges TCP's costs for each message, so it cannot show that the choices are right for an adapter.

## What went wrong

- **Closing an endpoint crashed ranks on verbs,** three times, on an overloaded machine. The one backtrace showed `ofi_rxm` answering a finished read, inside `fi_close`, on a connection that it had just freed.
  Waiting for a quiet device only narrows that. Now all receives are cancelled first, and a device with one that has begun is abandoned. No rank has crashed since, in a few such runs.
  By its source, `ofi_rxm` has the same flaw when a peer's connection ends. It is told to read 1,024 completions first. That crash has not been seen.
- The jams behind those renewals were false. A write that waited for its turn in the pool counted as a stuck path, at both ends. It no longer does while the pool moves. The run with 48 peers was not repeated.
- A job of one rank failed under `SHOAL_TRANSPORT=ofi`, since it had not tried the provider.
- A test on verbs seemed to hang. Its transpose was moving at 1 to 2 Mbit/s, in messages of about 10 KB. The likely cause is a calibration on a busy machine, since giving that rate slows the same job on TCP too.
  All but one of those tests now give the link's rate.
- The test of a cut on verbs first timed the error from before a barrier, the filling of buffers and the start of `ip`. That gave 9.3 s, and 11.9 s at a load of over 1,000.
  It now starts the clock one barrier before the fault, and has the same limit. That gave 8.4 s, a pause 8.1 s, and a kill 1.7 s.
- The members of the network's unit tests shared one directory, so one's word on its reach was another's advice on a path. They took detours with no fault, at times to rails that did not exist.
