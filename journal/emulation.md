# Emulated links

`shoal run` must delay frames and limit each node in both directions, with no privileges, and within 10% at
50 us and 2,500 Mbit/s.

## Where the waiting happens

These were weighed on paper, and only the last was built.

- **A proxy process** costs two more socket hops and a wake-up for each frame, which is a good part of 50 us,
  and a core for every few links.
- **Holding frames at the sender** makes a sender that computes hold up its own frames, unless a thread wakes
  for each. Loopback's own time is also added to the delay.
- **Booking both ends at the sender** reserves the receiver's ingress for data that is still queued at its own
  node, so others wait for a port that is idle.
- **Stamping at the sender, holding at the receiver.** The sender books its node's egress and writes at once. The
  receiver books its node's ingress when the stamp falls due. Loopback's time hides inside the latency.

The ingress is booked at a frame's last bit, not its first. Otherwise one stream at line rate would keep a
standing queue of one frame (0.8 ms for 256 KiB), and small frames would wait behind a queue that a real switch
does not have.

## Accuracy

Emulated, at the network layer, by `cargo run --release --example links`: one run, spinning threads, a 32-core
machine at load 5. Streams are 64 MiB each with a window of 1 MiB, and their time includes connecting.

| | Asked | Got | With no emulation |
|---|---|---|---|
| 8 bytes one way, p50 (p99) | 50 us | 50.4 (58.1) | 4.1 (7.5) |
| One stream, 32 / 256 KiB frames | 2,500 Mbit/s | 2,485 / 2,483 | 14,720 / 35,337 |
| One node to three (outcast), in all | 2,500 | 2,490 / 2,493 | 46,718 / 66,276 |
| Three nodes to one (incast), in all | 2,500 | 2,487 / 2,493 | 49,566 / 51,476 |

## What it does not model

- A receiver that sleeps sees a frame when it wakes, so the system's timer slack is added.
- The limit counts frames' headers and payloads, not TCP's and IP's. Queues are unbounded and lose nothing;
  the engine's windows are what bounds them.
- A frame is booked on the ingress only once its receiver looks. One that is away computing does not crowd
  its neighbours until it returns.
- Datagrams and handshakes are neither delayed nor counted.
- A one-way cut holds one direction of an open connection. Real TCP would soon stall the other too.
