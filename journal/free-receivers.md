# Free ranks receive

**Problem.** Over a kernel bridge, an 8-byte allreduce had 1.24, 2.38 and 1.86 times the best peer's speed on 2x16, 4x8 and 8x4. The targets are 1.4, 2.5 and 2.5.

All times are in us, and **emulated** on the testbed, on 16 cores of a machine whose other half was overloaded. Two jobs differ by a quarter there.
So the variants took turns within one job, in batches of 20 or 30 calls, and these are the batches' medians. Compare only within a row.

## Where a step goes

The slower leader of 2x8, by timestamps:

| Entry, gathering, fold | Frame and cipher | `sendto` | Keeping the copy | `recv` | Cipher and delivery | Fold, release, return |
|--:|--:|--:|--:|--:|--:|--:|
| 1.3 | 0.6 | 9.8 | 0.6 | 1.5 | 1.0 | 0.7 |

That leader never waits for the network. The peer's datagram is there before its own `sendto` has returned, so all these costs add up. No function of the library takes over 0.3 us.

| | Shoal before | Bare sockets | A second socket to send | Connected | Freeing the packet later (`MSG_PEEK`) | Another rank receives |
|---|--:|--:|--:|--:|--:|--:|
| 2x8 | 16.4 | 12.0 | 11.8 | 11.3 | 12.1 | 11.0 |
| 3x5 | 16.9 | 12.3 | 12.1 | 11.7 | 13.1 | 11.3 |
| 5x2, two sends a rank | 30.1 | 23.0 | 23.1 | 22.7 | 23.8 | |

## What each change gained

A [roster](../crates/plan/src/roster.rs) gives each message to a rank that is free when it arrives. That gains more in the library than on bare sockets, since the library's work on both sides overlaps too.

Each channel then carries frames only one way, so no frame brings an acknowledgement. Asking for one after 16 datagrams cost up to all of the gain.
But the end of a call [shows](../crates/engine/src/coll/implied_acks.rs) that all frames of the one before have arrived, and that takes no packet.
Swapping roles at each call would also have done, with two plans for each call. It was not built.

| Back to back | Allreduce before | Roster alone | And implied acknowledgements | All-to-all before | Roster alone | And implied acknowledgements |
|---|--:|--:|--:|--:|--:|--:|
| 2x8 | 17.1 | 15.2 | **14.6** | 17.9 | 15.1 | **14.1** |
| 3x5 | 18.3 | 16.9 | **16.1** | 19.7 | 18.1 | **16.6** |
| 5x3 | 31.2 | 33.3 | **27.3** | 33.2 | 33.4 | **27.5** |
| 4x2 | 27.6 | 28.4 | **25.3** | 28.2 | 32.4 | 28.1 |
| 4x4 | **17.5** | 22.1 | 18.9 | 20.1 | 23.0 | 19.9 |

On 4x4 only one of three messages finds a free rank, so such a node has no roster. Where a hop is longer than a send there is none either: the senders are free in time.
**So this gains nothing on a network with 50 us hops.**

Lone calls, each after 2 ms, gave no clear answer: 43 against 66 on 2x8, 64 against 47 on 3x5, and 72 against 63 on 5x3.

## What did not help

| Tried | Result |
|---|---|
| Asking `epoll` after 30 fruitless reads of the socket, and not 3 | 0.3 less to 1.6 more |
| Spinning 16 times as long before yielding | 0.4 less to 0.9 more |
