# Measuring the machine

The cost model ran on constants that described one cluster. The bulk window is hop times rate, so on 1.4 ms links
it would have been a ninth of what the same rule asks for. Every process must hold the same integers, or two ranks
choose different algorithms and wait for each other.

## Design

**One process measures, and the launcher's store agrees.** Process 0 times messages to a process on its own node and
to one on the next, through the real engine. The others sleep in a PMI barrier, then read one key. An allreduce was
considered instead, and not built: ranks that wait in it spin on the cores being measured. The price is two more
barriers (one on a single node) and a `get`. The work does not grow with the job. `shoal run` starts its fault clock
at the last of these barriers.

| Parameter | From |
|---|---|
| hop | Half an empty round trip, the lower quartile of 24. At least one packet's time on the link, so that a slow link nearby still has a window |
| link | The slope between a message that loads the link (1 MiB at 2,500 Mbit/s) and one a quarter as long, best of 3 or 4. A shaper's burst and the handshake cancel, and doubling up to that size opens TCP's window. Above 3 Gbit/s, or with several interfaces, [a flood](#fast-links) as well |
| message, socket | How long a send of 0 B and of 32 KiB keeps the sender |
| signal, copy | Round trips of 0 B and of 32 KiB through the node's ring |
| crowding | Counted, not timed: nodes with the same kernel boot and the same affinity set share those cores |

Figures are rounded to the R10 series (..., 250, 315, 400, ...), on which 1, 2.5, 10, 25 and 100 Gbit/s all lie.
Rounding to four binary digits would have put a boundary at 311,296 bytes/ms, right on a 2,500 Mbit/s link.
Timing a common spin for crowding was not built: a spin shorter than a time slice sees no sharing, and a longer
one takes seconds with a thousand ranks to a core.

## Results

Emulated links. The machine's 32 cores were **busy** with other work (load average about 70). The time is all of
`init` on rank 0. `cargo build --release --example machine` builds the program.

| Links | Runs | hop, us | link, bytes/ms | crowding | `init`, ms |
|---|---|---|---|---|---|
| Namespaces, 8x3, 50 us, 2,500 Mbit/s | 5 | 63 | 315,000 | 1 | 42-55 |
| The same, 4x64 on shared cores | 3 | 63 | 315,000 | 10 | 67-157 |
| Namespaces, 4x2, 700 us, 1 Gbit/s | 1 | 630 | 125,000 | 1 | 186 |
| `shoal run`, 4x2, 50 us, 2,500 Mbit/s | 2 | 50 | 315,000 | 1 | 34-35 |
| `shoal run`, 4x2, 1.4 ms, 1 Gbit/s | 2 | 1,250 | 125,000 | 1 | 320-321 |
| `shoal run`, 2x1, 10 Mbit/s | 2 | 1,250 | 1,250 | 1 | 313 |
| Loopback, 4x2 | 2 | 5-8 | 3,150,000-5,000,000 | 1 | 16-22 |
| One node, 8 ranks | 2 | | | 1 | 7-8 |

The cores' figures do not repeat as well. Over the five 8x3 runs: message 5-8 us, socket 3.15-5 GB/s, copy
6.3-12.5 GB/s, signal 250-315 ns. One 4x64 run read the copy as 0.63 GB/s. So close choices can differ between runs.

## What went wrong

- The signal first came out as anything from 0.4 us to 2.5 ms, depending on whether the scheduler had put the two
  processes on one core. That is crowding, not the hardware, so a figure above 0.7 us is now dropped for the default.
- A `memcpy` inside one process gave 16 to 25 GB/s, which says little of data that another core has written.
- The link's load first stopped growing at 2.5 ms. At a load average of 1,100, time slices made even short messages
  that slow, and 2,500 Mbit/s read as 12,500 to 315,000 bytes/ms, and the hop as up to 12.5 ms. Below 1 MiB a
  message must now take 40 ms. That load did not come again, so the cure is untried under it.

## Fast links

The truth is what [plain TCP](../bench/tcp.c) carries between the same two hosts, with a connection for each core. All figures are
emulated, in Gbit/s, on 32 idle cores.

| `--direct` | Plain TCP, 3 runs | One message from each of 16 pairs, 5 starts | A flood, 9 starts |
|---|---|---|---|
| 2x16 | 205 to 255 | **128 to 160** | 200 to 250 |
| 2x8 | 120 to 130 | **64 to 100** | 128 to 160 |
| 4x8 | 104 to 113 | 64 to 100 | 100 to 128 |
| 8x4 | 54 to 65 | 40 to 64 | 50 to 64 |
| 4x64, where a node's share is 8 cores | 90 to 104 | 80 | 100 to 128 |
| 16x1 | 11 to 21 | 13 to 32 | 16 to 32, by the slope alone |

The third column was taken earlier, when plain TCP carried up to a third more. Timing one message from each pair counts the slowest pair
for all. In a [flood](../crates/shoal/src/gauge/link.rs) each pair sends for 15 ms, and the bytes are added up. Start-up on these
layouts took up to 30 ms longer for it.

On the wire, both ways read 100, 1,000, 2,500, 5,000 and 10,000 Mbit/s exactly, in two starts each on 2x12. The wire cannot carry 25,000: plain
TCP got 6,000 through it, and the gauge read 10,000 and 20,000. So no *limited* link above 10 Gbit/s has been measured. A test holds
the arithmetic on model links of up to 200. Three limits were in the way:

- **16 pairs** fill 200 Gbit/s only if each carries 12.5. There are now up to 32.
- **Pairs were tried only if one connection exceeded 6.7 Gbit/s.** A cloud that holds each flow to 5 would have read as 5.
- **Pages that were never written** are all the same page. Floods from them read 1.2 to 1.6 times what plain TCP carried.

The far echo now dismisses its neighbours through shared memory. On 2x12 at 2,500 Mbit/s, start-up leaves 3 connections, where it left 14.

### Whether starts agree

| Call | Choices in 9 starts on each of those layouts | What the worse one costs |
|---|---|---|
| Transpose of 48 MiB a rank | Always the direct route, with either way of copying inside a node | Not measured apart |
| 8-byte allreduce | The same on five layouts. On 8x4, radix 2x2x2 five times and 3x3 four | 37 us against 30 |
| All-to-all of 1,536 B | The same on three. On 4x8, Bruck six times and streamed three. On 8x4, radix 8 seven times and 3 twice. On 16x1, radix 2 or 3 | 207 us against 138, and **215 against 102** |

**So small calls still flip,** and the cost model takes for a tie what is not. The cause is the message's cost, which reads 8 to 16 us. Our guess was
that the other echoes, which spin for 10 ms, disturb it. But it keeps its value for all of 100 ms, and 200 samples did no better than
24. It seems to depend on which two cores the hypervisor has given the pair.

Timing the socket before the link, to keep clear of those echoes, made it worse: with TCP's window still shut it read 1 to 3 GB/s.

The copy read 40 GB/s in 2 of about 110 starts, and one of them sent the transpose by the staged route, at half the speed. It is now capped at 16.

## Limits

One pair of nodes speaks for all. A node of few ranks reads what its cores can send, and not its link.
Cores shared through a hypervisor or a cgroup quota, or through sets that overlap in part, are not counted. On a
starved machine the figures describe the starvation. `SHOAL_MACHINE` overrides any of them.
