# Connections between nodes

*Superseded in part by [the present design](../docs/design/failures.md): connections are still direct and capped, but channels now resume over new ones.*

Unless it says otherwise, figures are measured over loopback on a 32-core virtual machine that was busy with other work (load 5 to 12).

## Direct with a cap, or relayed

A process may not hold a socket for every remote rank: 4,095 senders must reach one receiver that may open
1,024 files. There were two ways.

- **Relay through a node's leaders.** Few sockets and no churn. But a message between two live processes then
  depends on a third. If the relay dies with frames in hand, they are lost though both ends live ([promise 2](../docs/promises.md#2-messages)),
  and a group with no failed member stalls (promise 3). Repairing that needs acknowledgements and
  retransmission above TCP, and every halo would pay two more hand-overs.
- **Connect directly, under a cap,** and retire the least recently used with a goodbye. Nothing is shared, so
  nothing fails for a third party. The price is a handshake whenever more peers are active than the cap.

Both were built. The relay is commit f163aba, under `SHOAL_RELAY=on`; eab85f8 removes it. Every frame went through
a ring to the first rank of its node, over that rank's connection, and through a ring to its receiver, with one more
copy at the sender. The leader polled its sockets in every call, and its service thread did so between calls.

Times in us, from one binary without link-time optimisation, on a quiet machine and emulated links of 50 us. The
programs are `bench/traffic.c` and `bench/halo.c`, on the testbed's 4x4. Single runs, or two where a range is given.

| | 8 B, direct | relayed | 4 KiB, direct | relayed | 256 KiB, direct | relayed |
|---|---|---|---|---|---|---|
| ping-pong between leaders | 61.7 | 62.3 | 79.8 | 80.0 | 1,085 | 1,103 |
| between others, while the leaders poll | 63.5 | 62.9 | 81.6 | 81.7 | 1,093 | 1,132 |
| while the leaders compute | 62.5 | **134** | 83.0 | **144** | 1,092 | **1,334** |
| 12 ranks stream to one, each message | 1.23 | 0.93 | 14.6 | 14.4 | 1,096 | 1,166 |

| Halo | 8 B | 256 B | 4 KiB | 32 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| direct | 81 | 83 to 84 | 129 to 146 | 856 | 7,870 | 31,081 |
| relayed | 83 to 91 | 89 to 95 | 134 to 146 | 857 | 7,248 | 30,671 |

We had expected two more hand-overs to show in every message. They do only when the leader computes, which in a real
model is most of the time. The relay's lead on the 256 KiB halo went when long messages got a
[head](point-to-point.md): direct then took 7,185 to 7,331. It has one real win. Under `shoal run` on 8x32, with 8 ranks
to a core, 224 ranks each send 8 bytes to one and get an answer (a throwaway program; the last of three timings):

| Limit on open files | Direct | Relayed |
|---|---|---|
| 1,024: all senders fit under the cap | 2.5 ms | 2.5 ms |
| 256: 98 of them do | 37.6 ms | 2.3 ms |

Then we killed a leader while two other ranks exchanged messages in a group of their own. Direct, they finished their
5,000 rounds. Relayed, both got "lost data" after 6.8 s. That breaks sections 2 and 3, and so the relay went. It also had
no credit between hops, so a leader's queue was unbounded. The remedy for the one case that it won is a higher limit on
files, up to 8,192, where the cap stops growing at about 3,300 connections. In a job of over 4,096 processes it [stops
sooner](flood.md).

The price of direct connections, with a process for each sender and a hard limit of 1,024 files (one run each, of a
throwaway program on the network layer alone):

| Senders | Each sends | Time | Receiver's files | Its peak memory |
|---|---|---|---|---|
| 4,095 | 10 x 1,000 B | 0.30 s | 414 | 3.6 MB |
| 4,095 | 1,000 x 100 B | 1.2 s | 414 | 3.7 MB |
| 4,095 | 100 x 8,000 B | 3.1 s | 415 | 6.0 MB |
| 5,999 | 10 x 100 B | 0.45 s | 394 | 3.8 MB |

Answering all 4,095 and hearing from them again took 0.39 s a round. So a protocol that goes back and forth with
more peers than the cap pays about 0.1 ms a peer each time, and should grant much at once.

**A wrong guess.** At first any unfinished frame kept its receive buffer, on the view that small frames are
seldom split. Under pressure TCP splits them all the time, and the second row peaked at 84 MB. Now a small
unfinished frame is copied aside.

## The cost of a small frame

One way, 56 bytes, two spinning threads on plain sockets; the median and range of nine runs' medians:

| The receiver | us |
|---|---|
| spins on `recv` | 3.35 (3.24 to 7.1) |
| spins on `epoll_wait`, then `recv` | 4.05 (3.79 to 7.8) |
| and the socket is in a second set, for hang-ups only | 4.23 (3.87 to 7.7) |
| and the first set is nested in a third, on which nobody waits | 4.11 (3.84 to 8.1) |
| `Network`, one run of `cargo run --release --example links` | 4.13 |

The layer adds nothing that shows, and neither does the service thread's set. We expected nesting to cost, and
avoided it; with nobody asleep on the outer set, any cost is within this noise. Spinning on `recv` would save
0.7 us when there is just one peer to wait for. That needs the engine to say which, and is not done.

Timers are a timerfd in both sets. Polling then reads no clock, and a timer that the caller sets needs no
message to the sleeping service thread.

## Strangers

If the listener speaks first, a peer looks like a stranger for a whole round trip, and a flood can push it out
of any bounded queue. So the dialler speaks first, with a sealed hello and a serial that only grows. The listener
knows a peer from its first read, and a replay is just another stranger. The mutual challenge follows.

## Known limits

- A peer that pauses between its hello and its proof holds a place in the table until it wakes or is forgotten.
- A firewall that rejects with a reset or "port unreachable" is taken for death. One that drops is not.
- Without pacing, Linux restarts an idle connection's window (`tcp_slow_start_after_idle`), which no socket
  option prevents. The choice of congestion control has not been timed on a real link.
