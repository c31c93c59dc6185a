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

## Where it stands

`tidal`'s mean step on 32 cores, in 12 alternating runs, and 24 of the new build on 4x8. Medians, and the range. The new build has 16 units of code generation, and so less inlining.
No peer ran. The speed is the [earlier one](bars.md#after-the-short-path-and-bursts) times the gain, and so is **calculated**.

| | 72aee824 | Now | Speed over the best peer | Target |
|---|---|---|--:|--:|
| 2x16 | 18.2 (16.1 to 36.7) | 16.5 (13.5 to 20.9) | 1.37 | 1.4 |
| 4x8 | 21.9 (18.2 to 51.6) | 17.9 (15.4 to 26.2) | **2.9** | 2.5 |
| 8x4 | 41.4 (35.1 to 67.2) | 40.7 (34.0 to 73.8) | 1.9 | 2.5 |

**8x4 gains nothing.** Three of its four ranks send twice and must then still receive. The target leaves 26 us, which is what bare sockets take.

## Other ways of calling

| In one job | Blocking | With a receive pending | Persistent | Nonblocking | Bare sockets |
|---|--:|--:|--:|--:|--:|
| 1x16 before | 1.08 | 1.42 | 1.61 | 1.61 | |
| 1x16 now, in a slower spell | 1.33 | 1.40 | 2.06 | 2.25 | |
| 3x5 before | 16.9 | 20.5 | 20.4 | 24.5 | 12.3 |
| 3x5 now, in a slower spell | 17.7 | 16.8 | 20.9 | 22.0 | 15.0 |

- The [short path](short-path.md) now runs while messages only wait for frames. It still does not run beside a transpose, or with anything pending on a shared core.
- **Nonblocking and persistent calls take 3 to 4 us more** between nodes. They go through the executor and its guard, and no short path was built for them.
- On 2x4 and overloaded cores, C took 12.5 to 13.1, Fortran 13.1 to 14.2 and mpi4py 16.7 to 20.8, in three runs each. Neither binding was worked on.
