# Channels that resume

**The problem.** A connection's trouble was final. A flipped bit or a reset closed the group, a flow that a firewall had swallowed
failed 144 rebuilt groups in turn, and a lost SYN was left to the kernel, which takes 7 s over three. A connection also cost 16
packets, and a transpose on 512 nodes opens a quarter of a million. [The protocol](../docs/design/channels.md) has a page of its own.

## Packets
Measured: TCP segments on loopback with an MTU of 9,000, less those of a job that sends nothing. The machine was busy, so both columns
include a few spurious retransmissions.

| | At 0162ec0 | Now |
|---|---|---|
| A connection that carries one message, from dial to close (16x8, 4,096 of them) | 16.4 | 6.4 |
| The same with a reply | 18.0 | 9.9 |
| A pair of nodes in the first transpose, connections included (32x8, 1,536 B a pair of ranks) | 36.4 | 24.8 |
| A pair of nodes in each later one, which is 96 KiB | 12.4 | 11.7 |
| `sendmsg` calls of `tidal` with 20,000 steps on 2x1 | 44,080 | 44,072 |

The challenge and its proof are gone, since a generation that only grows defeats a replay and a frame that is kept can be sent behind
the hello. The goodbye round is gone for the same reason, and a reset closes in one packet. With `TCP_QUICKACK` off at both ends, the
handshake's last packet rides with the hello, and the hello's acknowledgement with the welcome. A slab costs what it did: its packets
are the kernel's, and its acknowledgement rides on the next grant. Dials that cross still waste one connection, about five packets.

On the testbed (emulated, on a busy machine, three runs each), with no link reported broken:

| `transposes 11 2` | At 0162ec0 | Now |
|---|---|---|
| 128x16, 50 Mbit/s, 700 us, 1,500 packets a second | "lost data", 5 runs of 5 | 4.8, 5.5 and 5.9 s |
| 200x2, a tenth of all packets lost | not run | 5.8, 9.6 and 5.3 s |

## What is kept for resending
| Option | Cost | |
|---|---|---|
| A copy of every frame, made after the write | 0.04 processor seconds a GB (measured with `perf` on 4x2: a sixth more time in `memmove`) | Taken |
| A reference to the slab, until its credit returns | No copy. But credit comes from the next receiver in turn, not from this one, so each slab would need its own acknowledgement before its place in the ring is free | Left for the fast data path |
| Nothing once the peer's kernel has it | No copy | Cannot repair damage, which only the peer's process sees |

## When to dial again
- **Closing a silent connection and dialling afresh** feeds congestion: every stalled channel would send its data twice. A spare beside
  it costs a handshake, and wins only by overtaking. With 199 channels behind a queue of 2 s, the simulated job sends no frame twice.
- **Capping the kernel's back-off** with `TCP_RTO_MAX_MS` needs Linux 6.15, and would repeat data into a queue of seconds. Not used.
- **Judging by the peer's acknowledgements alone** calls a paused process a broken link. Judging by its kernel's alone never reports a
  link that damages everything, or that passes only the start of each connection. Hence the probation.

## What failed on the way
All of it in the seeded world of [the tests](../crates/transport/src/channel/tests/mod.rs), so the rates are simulated.
- A new connection's first burst was credited after the fact, once the connection was old enough. A link that passes 100 kB of each
  flow was then never reported. Only what is seen *after* the probation counts.
- A probation of 1 s gave a false alarm for 1 in 2,000 frames of 1 MiB with a tenth of all packets lost, and for 22 in 4,000 slabs with
  a fifth lost: each replacement started it again. Dialling twice as often did not help. With 400 ms, and a first spare at 1.6 s, it
  is 0 in 10,000 and 1 in 4,000. Small frames gave none in 5 million.
- After three damaged connections nothing but an acknowledgement counted, so a receiver that then stopped was a broken link.
- A receiver that computed read one buffer in each sweep, so each try at a damaged frame took 1.8 s, and seven unlucky ones were an
  error (1 seed in 17,738). A connection's first frame now wakes the service thread.
- An acknowledgement stuck on a dead flow was nobody's concern, and the kernel would have repeated it for a quarter of an hour.

## The emulator
It wraps a `Link`, and so sees writes, not frames. Loss is a delay there, drawn as TCP would suffer it. Its queues hold whatever is
written, first come first served, so its receipts leave queueing out: otherwise a flow would seem stuck that TCP would have let move.
Only the testbed and real networks show how channels behave in a full queue. It costs two more copies of each byte than before.
