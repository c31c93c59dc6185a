# The rules of the real providers

**Problem.** Shoal had run only on `verbs` over soft-RoCE and on software providers. Reading libfabric's manuals and source, from 1.22 to 2.8, gave 19 assumptions that are untrue of the providers that large sites have.
**No such hardware has been tried.** What follows is mended by reading, and tested as the last column says. [rules.rs](../crates/transport/src/ofi/rules.rs) holds all that differs by provider.

The *shim* is [strict_libfabric.c](../tests/programs/strict_libfabric.c). It has the `net` provider pose as `cxi` or `efa` with four cards, reads variables by libfabric's own calls, and aborts on a broken rule. It knows only the rules that we read.

| | Provider | In fact | Now | Tested by |
|--:|---|---|---|---|
| 1 | `cxi` | It ignores descriptors, and without its cache maps memory for each message | The cache stays as the site has it | Shim: no map |
| 2 | `cxi` | With no cache and a site's monitor, the domain does not open | The same | Shim |
| 3 | `cxi` | `FI_UNIVERSE_SIZE` sizes its queue for flow control | Set only for `ofi_rxm` | Shim |
| 4 | `cxi` | An endpoint takes 36 MiB and one of 511 ids | One endpoint, with buffers of 2 MiB. Keepers open none | Shim |
| 5 | `cxi` | Another Slurm job has another network | The network's id is part of the provider's fingerprint, so such a process uses TCP and says so | Shim |
| 6 | `cxi` | It may have no class for bulk data | None is asked for | |
| 7 | EFA | A card has 256 queue pairs | One endpoint, and ranks dealt out over the cards | Shim |
| 8 | EFA | Without an event queue it aborts | There is one, read every 10 ms | Shim |
| 9 | EFA | It has aborted with 64 MiB of locked memory | 256 MiB are demanded, and its queues are shorter. That figure is a guess | Shim, for the queues |
| 10 | EFA | `RDMAV_FORK_SAFE` aborts with `FI_EFA_USE_HUGE_PAGE` | Left out if that is set. Otherwise it stays, since before Linux 5.13 a `fork` would abort without it | |
| 11 | EFA | It has no descriptor before 2.5 | None is asked for, and a rank on its own core never sleeps | Unit test, and results |
| 12 | `psm3` | Its descriptor wakes late, and `auto` never tried it | The same. `auto` tries it last, on an adapter only | Results |
| 13 | `opx`, `psm2` | They want an id for each job | Made from the name of the launcher's store | |
| 14 | `verbs` | With several addresses, all ranks took the first one's adapter | They are dealt out over all that are listed | Unit test of the dealing |
| 15 | `verbs` | Over 376 bytes took three trips | Up to 4 KiB go [in packets](libfabric-frames.md) | `net;ofi_rxm`, soft-RoCE |
| 16 | All | After 1,024 channels, later ones got TCP without a word | The bound counts live peers, holds only where a peer costs a connection, and is reported | `tcp` |
| 17 | All | Codes were dropped, and an overrun ignored | The last error is in the warning of a fall back. An overrun renews the endpoint | Shim |
| 18 | All | The variables reached the program and its children | libfabric's `getenv` is redirected, inside Shoal's calls only | Shim |
| 19 | `shm` | It refused 2,048 addresses and `FI_REMOTE_COMM` | It is a provider for tests like the others | `shm` |

## Results

- **2x192 under the shim** (`tests/run providers`; emulated, three transposes of 8 KiB a pair): no map, 48 endpoints a card, and each card sent 248.0 MB, within 0.01% of the others, as `cxi` and as `efa`. The machine's parameters were given, since measuring them loads one rank.
- **Waking** on `shm`, which has no descriptor: after a wait of 30 ms a message took 44 and 57 us, against 4.9 and 6.1 ms before. After 300 ms it took 56 and 63 us, against 0.9 and 8.5 ms. The price is a busy core.
- **`psm3`**, Intel's build, on sockets between network namespaces: `auto:psm3` now passes its check, transposes are exact, and survivors of a power loss go on. It connects inside `fi_av_insert`, and aborts if that fails. So a peer that dies just after its offer may still end a healthy rank there. That is one reason why it comes last.
- **Soft-RoCE:** `test_verbs.py` passed, with its one expected failure. Errors came 0.2 s after a kill, and within 7.9 s of a pause or a cut. A rank pinned 3,944 KiB.

## Choices

- **Variables.** Setting them during `MPI_Init` and removing them afterwards is simpler. But `ofi_rxm` of 1.17 reads one as it opens an endpoint, which a renewal does on the service thread, while the program may be in `setenv`.
  What libfabric reads once, it still keeps for any other user in the process. Only a second copy of the C library would prevent that.
- **Dealing adapters.** A rank chooses before it knows its place on its node. `rank % 4` gives one card all of a node under a cyclic placement, and leaves half of a socket's cards idle if ranks alternate between sockets. The sum of the rank's digits in base 4 is even in all three cases.
  On `verbs` unlisted adapters are left alone, since they may be on networks of their own, and the check of start-up covers only each leader's.
- **Waking** is a column of the table, and not a test at start-up. A message to oneself does not show it, and only leaders talk to other nodes then.
- **Names are never removed** from the address vector. That is undefined while a transfer is outstanding, and those to a dead peer never end.
- **One endpoint costs** the traffic class of small calls on `cxi`, which could be had back by its aliases of an endpoint. On the `tcp` provider both lanes now share a socket.
- **Yama.** A node that refuses single copy now runs the same plans as the others, and its readers ask the owners for the data. That is slower than staging, and a collective waits for its slowest node. So it is planned only if at most half of the nodes refuse. This kernel has no Yama, and the cost was not measured.

## What went wrong

With both lanes on one endpoint, `udp;ofi_rxd` spun for good in the check of start-up. It keeps one place for each peer, and loses it when a receive is posted for an early message of one tag while one of another is arriving. There both lanes now have one tag.

At a load of 130 on 16 cores, the test of a path that heals fell back to TCP a second time in 3 of 23 runs, and the earlier release in none of 22. Some 70 later runs had none. A third of `ofi_rxd`'s packets overflow their socket in that test, and it doubles its timeout with each loss. So the load is the likely cause, but that is not shown.
