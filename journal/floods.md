# Many senders to one receiver

**The problem.** When 23 ranks each sent 400 messages to a rank that took them from any source, Shoal had 0.3 to 0.5 of the best peer's speed. We found three causes.

1. **Nearly every message was unexpected.** A pass read all that the sockets had, and only the first frame had a receive. The rest were copied twice, and filed in a tree.
   Now a pass [stops when no request is pending](../crates/transport/src/channel/flood.rs), and the next goes on there without a poll.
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

**The price.** If a rank sends over 32 short messages to one peer and then computes, the last few wait for the service thread, which takes a few milliseconds. Any call that waits or tests sends them at once.
`MSG_MORE` would hold them for 200 ms, and Nagle's algorithm for a delayed acknowledgement, so neither was tried.

**What is left.** Housekeeping still takes in all that has come whenever it finds the receiver busy with its own node.
