# A flood of blocking sends, merged by TCP

**The problem.** Since [batches](batches.md#the-price) only a nonblocking send may be held, so each short blocking send was a packet. When 23 ranks each sent one rank 400 messages
of 64 bytes, that took 8.8 ms for 3.4. A packet costs its sender 11 us on the test bridge, so 400 take 4.4 ms even if the receiver is free. That is Open MPI's time.

| Way | Verdict |
|---|---|
| Make the receiver cheaper | It could only reach those 4.4 ms |
| [Hold them under the alarm](blocking-floods.patch) | A send that has returned would be in the process's memory, and wait there through a pause |
| `MSG_MORE` or `TCP_CORK` | The tail needs the alarm too, or waits 200 ms |
| A pacing rate on the socket | The pause grows with the packet that it has merged, and each costs a timer. Not tried |
| Nagle's algorithm alone | The tail waits 40 ms for a delayed acknowledgement, which is why [floods.md](floods.md) did not try it |
| **Nagle's algorithm after 16 in a row, and a flag that has the receiver acknowledge at once** | [Built](../crates/transport/src/channel/merging.rs). It needs no timer, and a receiver that is behind gets larger packets |

## What it gains
Emulated on a kernel bridge, on a quiet machine of 32 cores. Release builds, three runs in turn, in ms. No other change touches this row.

| | Before | Merged | Open MPI | Intel MPI |
|---|--:|--:|--:|--:|
| 6x4 | 10.3, 12.7, 14.3 | 3.4, 5.6, 3.6 | 5.7, 5.0, 4.9 | 10.6, 14.2, 10.5 |
| Uneven nodes, cyclic | 12.6, 8.2, 11.5 | 3.3, 3.4, 5.2 | 4.8, 4.3, 4.2 | 12.8, 9.3, 11.4 |

The receiver is now the limit, at 0.4 us a message.

## What it costs
If the sender computes right after a run, its last message waits for a round trip. These are medians of 41, in us from its send to its receive, with runs that began at 8.

| Sends in a row | 1 | 8 | 9 | 16 | 256 |
|---|--:|--:|--:|--:|--:|
| Bridge: before; merged | 14; 16 | 23; 48 | 29; 44 | 11; 29 | 18; 26 |
| Hops of 50 us | 63; 63 | 74; 74 | 77; 189 | 70; 171 | 96; 178 |

No run met a delayed acknowledgement, even right after a dialogue. A model may send a dozen fields in a row, so runs now begin at 16.

A process that is killed has its sockets closed, which sends what waits, unless they hold unread data. The kernel then resets the connection, and the tail of a run is lost,
as is whatever waits for the congestion window or for credit. The receiver gets an error, and never a gap.
