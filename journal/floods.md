# Many senders to one receiver

**The problem.** When 23 ranks each sent 400 messages to a rank that took them from any source, Shoal had 0.3 to 0.5 of the best peer's speed. We found three causes.

1. **Nearly every message was unexpected.** A pass read all that the sockets had, and only the first frame had a receive. The rest were copied twice, and filed in a tree.
   Now a pass [stops when no request is pending](../crates/transport/src/channel/intake.rs), and the next goes on there without a poll.
2. **Every receive that had to wait asked every sender that was out of credit**, and each answer was a rendezvous. But a sender whose messages have all been received gets its credit back unasked.
   Now only those with unexpected messages [are asked](../crates/engine/src/p2p/receive/asking.rs). While four or more wait, credit is returned half as often.
3. **Each short message was a write** of 10 us, and a buffer that the receiver's kernel had to free. After 32 in a row, they now leave 32 at a time.

Measured on 4x4 with a kernel bridge, on a busy machine, in ms. Each line is one series of single runs, and the second was in a slower spell.

| | 64 B | 16 KiB | Open MPI |
|---|--:|--:|--:|
| before, and with 1 and 2 | 5.3, 6.1 | 47, 41 | 3.9 and 62 |
| with 1 and 2, and with all three | 11.5, 3.6 | 65, 50 | 5.0 and 74 |

On 6x4 on another machine, 16 KiB had 1.15 times Open MPI's speed, and 1.38 on an uneven layout. But 64 bytes had only 0.60 and 0.44. A profile showed that pauses of over 2 us kept ending the bursts.
So the limit is now 5 us, and 20 us once a burst is being coalesced. That change has not been timed.

[Batches](batches.md) have since replaced the third change, and blocking sends are no longer coalesced.

**The price.** If a rank sends over 32 short messages to one peer and then computes, the last few wait for the service thread, which takes a few milliseconds. Any call that waits or tests sends them at once.
`MSG_MORE` would hold them for 200 ms, and Nagle's algorithm for a delayed acknowledgement, so neither was tried.

**What is left.** Housekeeping still takes in all that has come whenever it finds the receiver busy with its own node.

## A second round
The flood of 64 bytes still had half of Open MPI's speed. The receiver is the only limit, and 42% of its time was in the kernel.

1. **It asked the network before each message from its own node**, and took all of those first. Now it [keeps to one source](../crates/shoal/src/progress/flood.rs) for 64 messages.
2. **Each sender's 400 messages were 44 packets**, of which 32 held one message, and the receiver's kernel frees each on another core than made it.
   Right after a flood, coalescing now begins with the third message, and a write takes 16 KiB. That makes six packets.
3. **Credit went back a quarter of an allowance at a time**, at 12 us a write. For short messages it is now a half.

Measured with a kernel bridge, in ms, as means of two runs. Each column includes those before it.

| | Before | 1 | 2 | 3 | Open MPI |
|---|--:|--:|--:|--:|--:|
| 64 B, 6x4, Zen 3 | 7.4 | 7.9 | 5.5 | 4.8 | 10.6, and 5.3 in an earlier run |
| 64 B, 4x4, Zen 5, busy | 4.9 | 3.6 | 2.8 | 3.1 | |
| 16 KiB, 6x4, Zen 3 | 109 | 95 | 84 | 84 | 99 |

Change 2 cannot touch messages of 16 KiB, so that row shows the noise. Column 3 also read 256 KiB at a time in place of 64, which was meant for that row, and was dropped.
A message of 16 KiB is bound by TCP: 71% of the receiver's time is in the kernel, and 10% is the program's own check.

## A flood among sleepers
On a node of 64, 31 ranks each sent one rank 3,000 messages of 480 bytes, and then all waited in a barrier. Receiving them took 28 s on 16 cores, and the profile was all wake-ups.
Room in any ring woke every process that waited for its reader, for whatever reason. A ring of 8 KiB makes room at every fourth message, and each time 63 sleepers were rung.

Now a writer that finds a ring full sets [a bit in that ring](../crates/shoal/src/shm/ring.rs), and only those are woken. The flood takes 0.62 s, and 0.81 s on a node of 96, where senders share rings (measured once each, on a busy machine).
Waking one writer of a shared ring at a time was not built: it may have nothing more to send, and then no further room would wake the rest.
