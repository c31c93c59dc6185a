# RDMA through libfabric

**Problem.** TCP takes about ten of a node's 64 cores at 100 Gbit/s, and cannot use hops of 2 us. libfabric reaches every fast network, but reports no failure
and cannot take a transfer back. [The design](../docs/design/libfabric.md) has the result. **Nothing here was measured on RDMA hardware.**
Later entries replace its two endpoints and its use of the environment: [the real providers](libfabric-providers.md), and [what a message costs](libfabric-frames.md).

## The seam

| | Outcome |
|---|---|
| A second `Transport`, at the level of frames | Not built. It would need its own numbering, repair, handshake, watchdog and detours |
| Records by RDMA beside the connection, as datagrams go | Not built. Each channel would have two streams to cut records from, and falling back would be a mechanism of its own |
| A `Link` made of messages alone | Not built. Only the peer's process acknowledges, so a pause would look like a broken path. Every name would have to be in the modex |
| A `Link` whose streams begin as TCP | Kept. The search for detours changed by two lines. The connection carries the names, the stream's end, and the queries that tell a pause from a break |

The price is a socket for each channel, as before, and that a job needs IP.

## A default that picks untried providers

The first check sent one message of the longest length on each lane, and polled. [A shim](../tests/programs/faulty_libfabric.c) now gives the real library each of the flaws below.

| Flaw | What finds it |
|---|---|
| The provider aborts or exits when an endpoint is opened | A dry run in a forked child. Its first limit was 30 s, which starved guests exceeded in loading libraries |
| It damages messages of middling length | Lengths that fall by thirds, and more of them than there are receives |
| Its descriptor never wakes a sleeper | One end of each pair of nodes holds its last message back |
| It crashes if closed while receiving | Nothing need: dropping a device now always cancels first. One path used to skip that |

Keeping `auto` to `verbs` would be safer still, and would leave most fast networks on TCP. A crash between nodes only is still not caught.

The `tcp` provider's sockets now come out of the network's half of the files. With 30 peers and 128 files, the program could open only 14 more before that.

## Memory

On `verbs;ofi_rxm` 1.17 and soft-RoCE, in MiB. Private memory includes the pinned. A guest cannot run 256 ranks, so [one device](../crates/transport/examples/device_memory.rs) trades the check's messages with 256 others.

| Peers | Pinned | Private | Queue pairs | With `ofi_rxm`'s rendezvous and queues of 32: pinned | Private | Queue pairs |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 3.85 | 5.3 | 0 | 3.84 | 5.3 | 0 |
| 64 | 3.85 | 5.5 | 0.8 | 3.84 | 5.5 | 2.3 |
| 256 | 3.85 | 6.2 | 3.1 | **4.67** | 6.9 | 9.0 |

Soft-RoCE's queue pairs are the kernel's memory, mapped into the process. A real adapter's are pinned in the process, and have other sizes.

`tests/rdma/memory.sh` measures a whole rank, after it has traded messages of up to 256 KiB with all its peers at once. It had 6.0 MiB with one peer and **8.9 with 16, which misses the aim of 8**.
With the guests' transparent huge pages off it had 7.5 with 16, in a run that fell back to TCP once. With 48 peers it had 12.6 before the bound on backlogs below, in a run that kept falling back. That was not repeated.

By arithmetic, a peer adds 3.5 KiB and a queue pair of 12. At 512x64 a rank of the main job has some tens of peers, so 64 would give 7.0 MiB before any idle buffers.
A node then pins 247 MiB without its queue pairs, and has about 450 MiB of private memory in all.

- The pool is 2 MiB of the pinned memory. The rest is `ofi_rxm`'s two sets of 1,024 buffers. Halving those to 512 bytes took a rank from 4.8 MiB to 3.85, and **64 ranks from 310 MiB to 247**. With 256 bytes a rank pinned 3.3, but few frames would be eager.
- A rank kept a copy of one frame for each peer while the pool was full or the channel connected. Four channels may now do so.
- The software providers take more. With 2 peers, `tcp` of 1.17 had 7.2 MiB on one endpoint and `udp;ofi_rxd` 14.2, against 1.8 on TCP.

### The leak in `ofi_rxm`

In both runs with its own rendezvous, it pinned 1,024 more buffers between peers 128 and 256. By its source, in 1.17 and 2.8, a long message that comes before its receive has its buffer replaced twice.
That fills the shared receive queue, and a buffer that then cannot be posted again is lost. So it would grow with the messages, for as long as a job ran. A flood of 5,000 short messages between two ranks did not show it.

| Remedy | Outcome |
|---|---|
| Posting receives only after an empty poll | Not built. It only narrows the race |
| Renewing the device when pinned memory grows | Not built. Each renewal stalls a job for 100 ms |
| [Our own rendezvous](../docs/design/libfabric.md) | Kept. It has the same three trips, and pinned memory stayed level |

## Speed on the `tcp` provider

Emulated on the testbed with `--direct --tuned`, 4x4 and 48 MiB a rank, in alternating runs. MPICH uses the `tcp` provider of 2.5. **The machine's other half was busy.**
These builds are from before TCP sent [without a copy](zero-copy.md).

| | Shoal's TCP | libfabric 1.17 | libfabric 2.5 | MPICH |
|---|---|---|---|---|
| `forecast`'s leg, ms | 219, 230, 254 | 256, 273, 267 | 238, 218, 219 | 262, 262, 276 |
| The same at 72aee824 | 271, 240 | 333, 291 | 281, 336 | 257, 292 |
| Its step beside the transpose, us | 629, 696, 788 | 824, 856, 770 | 719, 620, 679 | 6,978, 6,926, 7,422 |
| The median bare allreduce, us | 17, 17, 16 | 30, 29 | 25, 23, 25 | 43, 43, 45 |
| A bare transpose, ms | 43, 46, 44 | 55, 50 | 52, 52, 52 | 60, 56, 59 |
| A transpose beside bare allreduces, ms | 112, 123, 108 | 118, 124 | 112, 97, 101 | 63, 40, 52 |

The leg is within a quarter of TCP's, and on 2.5 it is ahead of MPICH's. The bare allreduce is not within a quarter. In the last row MPICH all but stops stepping.

4x8 was not run again. At first its legs took 451 to 819 ms on 2.5, against MPICH's 508 to 1,030, on a noisy machine.

| Change | By itself |
|---|---|
| `FI_TCP_MAX_SAVED=0`: 2.5 leaves a message that has no receive in its socket, and does not copy it twice | A transpose took 57, 63 and 73 ms, against 66, 94 and 97. Kept |
| `ofi_rxm` reads its queue once a poll, as it does by default | On 1.17 the allreduce took 30 and 29 us, against 35 and 34. Kept |
| An endpoint for each lane on 1.17 too | Nothing that could be measured. Kept, since only an adapter's endpoint pins memory |
| Collecting completions inside a write, cutting frames into equal messages, and posting a bulk receive again at once | Together, nothing on 2.5. On 1.17 a transpose took 65 to 78 ms, against 57 to 67. [Dropped](libfabric.patch) |
| Two bulk receives in place of six, for the cache | Nothing |
| `ofi_rxm`'s rendezvous on `tcp` | A transpose took 68 and 73 ms, against 55 and 50 |

Two early runs of `tidal` on 4x8 printed nothing in their 20 s, just before one in which MPICH's allreduce took 25 times as long as usual. Some 50 later runs of it on 4x4 all ended. So the likely cause is a slow host, but that is not shown.

Messages of 64 KiB would save 0.5 MiB. On 4x4 with libfabric 2.5 they took a transpose from 26 and 27 ms to 33 and 34, so they stay at 128 KiB.
The bare allreduce loses most, since Shoal's own goes by UDP. Datagrams beside libfabric would hide that, and be wrong on an adapter.

## Not built: sending from and receiving into the staging memory

- Each rank would have to register the node's 128 MiB. With the 247 MiB above, a node would pin 375, against an aim of 256.
- A slot is free again half a turn after its send, acknowledged or not. An adapter may still be reading it then, so plans would have to wait for peers where they now copy.
- A receive cannot be cancelled, so after an error a call's chunks would have to stay leased until every rank had closed its endpoint.

So each byte is copied once more at each end. At 100 Gbit/s and a supposed 10 GB/s a core, that is 2.5 of a node's 64 cores. It is the first thing to measure on an adapter.

## Hops of 2 us

On TCP, calibration replaces a figure by the usual one unless it is four times off. An adapter first had usual figures of its own, 1 us a message and 8 GB/s a core, which were guesses.
On libfabric every measurement now counts as it is. The price is that two starts may choose different plans, with the same results.
The simulator charges TCP's costs for each message, so it cannot show that the choices are right for an adapter.

## Against the aims

| Aim | Outcome |
|---|---|
| Conformance, exactness, the history check and mpi4py on `tcp` and `udp;ofi_rxd` | Holds, in their short forms |
| The main job and its faults on verbs | Each test has passed, but not all in one run: see below |
| Poisoned buffers stay untouched | Holds |
| 8 MiB a rank and 256 MiB a node | Holds for pinned memory without the queue pairs. A rank's private memory misses by 0.9 MiB after a flood with 16 peers. 64 ranks' private memory misses by far, since the pool and `ofi_rxm`'s buffers alone take 247 |
| The leg within a quarter of TCP's, and ahead of MPICH's | Holds on 4x4 with libfabric 2.5. With 1.17 it is level with MPICH |

All nine tests of `make rdma-tests` passed on a release build of d0901e4a, in 10 minutes on a very busy machine (soft-RoCE between emulated guests).

They passed again, in 7 minutes, with [the larger queue and the higher descriptors](#held-against-its-manual-and-source).

## What went wrong

- **Closing an endpoint crashed ranks on verbs,** three times, on an overloaded machine. The one backtrace showed `ofi_rxm` answering a finished read, inside `fi_close`, on a connection that it had just freed.
  Waiting for a quiet device only narrows that. Now all receives are cancelled first, and a device with one that has begun is abandoned. No rank has crashed since, in a few such runs.
  By its source, `ofi_rxm` has the same flaw when a peer's connection ends. On verbs it no longer answers reads at all.
- The jams behind those renewals were false. A write that waited for its turn in the pool counted as a stuck path, at both ends. It no longer does while the pool moves. The run with 48 peers was not repeated.
- The tail of a long send stayed in the `tcp` provider while its sender computed: 270 KB took 15 to 34 ms. It now counts as pending work, and took 1 ms.
- A job of one rank failed under `SHOAL_TRANSPORT=ofi`, since it had not tried the provider.
- A test on verbs seemed to hang. Its transpose was moving at 1 to 2 Mbit/s, in messages of about 10 KB. The likely cause is a calibration on a busy machine, since giving that rate slows the same job on TCP too.
  All but one of those tests now give the link's rate.
- The test of a cut on verbs first timed the error from before a barrier, the filling of buffers and the start of `ip`. That gave 9.3 s, and 11.9 s at a load of over 1,000.
  It now starts the clock one barrier before the fault, and has the same limit. That gave 8.4 s, a pause 8.1 s, and a kill 1.7 s.
- With a tenth of a core for each of theirs, the guests failed four of eight tests. Three fell back to TCP, by a stall or the dry run's first limit, and a cut gave its error after 10.2 s. No answer was wrong.
  With free cores the cut took 7.7 s, and at a lower load the other three passed. In a second starved run, three of four jobs met that first limit. On TCP, their pause and cut then took 10.5 and 11.5 s.
  No build with the longer limit has been run.
- The members of the network's unit tests shared one directory, so one's word on its reach was another's advice on a path. They took detours with no fault, at times to rails that did not exist.

## Held against its manual and source

That is Debian's 1.17, and the `cxi` provider's receive.

| What Shoal assumed | Finding |
|---|---|
| A receive may ignore all 64 bits of a tag | Not on `cxi`. [Mended](bugs/libfabric-short-tags.md) |
| `FI_UNIVERSE_SIZE=16` serves 1,024 routes | It only sizes the adapter's queue of completions, to 256 + 16 x 15. Shoal has at most 172 operations in the send queues, whatever its peers, and `verbs` of 1.17 refuses a send for which that queue has no room. The value is now derived from that bound, with twice the room |
| No thread reads the environment during `MPI_Init` | libfabric is configured only by `getenv`, but the list can be replaced safely. [Mended](bugs/start-up-frees-the-environment.md) |
| An endpoint cannot be closed while it receives | `rxm_close_conn` closes a connection, and then handles its last completions. No call takes back a receive that has begun. So such a device must be abandoned with its memory, at most three times |
| A provider's crash between nodes cannot be caught | [It stays open](../tests/known/provider_crashes_between_nodes). The provider runs in the rank, and reads every packet before Shoal can. A dry run between nodes would catch only a crash in its first messages |
| Its ports cannot follow `SHOAL_PORTS` | Those of `tcp` could, by `FI_TCP_PORT_LOW_RANGE`. That is not set, since they would take ports that Shoal needs, and that provider is for tests |
