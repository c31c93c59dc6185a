# A transpose among 64 ranks to a core

**Problem.** [At full size](full-size-restart.md) a transpose had 23% of bare TCP's rate and took about 310 s, where an earlier build had taken 94 on other machines. The busiest functions were those that poll. Had the code become slower?

**Method.** [crowded.sh](../bench/anatomy/crowded.sh) is one of those machines: 8x64 on 8 cores, which share 715 Mbit/s, with slabs of about 100 KiB. The link is the limit, so a transpose of 176 MB always takes 2.0 s, and the figure is the processor time of all ranks' threads.
All figures are **emulated**, on cores of their own in a very busy machine. Every result was checked. Among 8 nodes slabs are each other's credit, and among 512 they need grants.

## No loss since the release

| Release builds, three runs in turn; core-s | The transpose alone | A leg of 4 steps | Switches in the job |
|---|---|---|--:|
| 534e97cc | 9.1, 9.4, 8.4 | 12.3, 12.8, 11.2 | 610,000 |
| 73dd8bbe | 7.2, 6.5, 7.2 | 9.6, 10.0, 9.6 | 342,000 |

The build that took 94 s is older than both, and was not run. But both spend 40 to 50 core-s on a GB, which 2 would copy. **A wake-up costs about 65 us here,** since the caches are cold, and a slab caused dozens.

## What each change gains

One draft build with switches, and one run of each. Each row adds to those above it.

| | Alone, core-s | Leg | Switches |
|---|--:|--:|--:|
| Before | 8.4 | 11.4 | 339,000 |
| A sleep on the sockets lasts a turn and not 9 ms, and **thresholds** | 5.7 | 9.0 | 254,000 |
| Beside a large call a caller sleeps by itself for 16 turns, not one | 4.8 | 8.6 | 248,000 |
| Four times as many slabs are unpacked at once. **Left out** | 4.7 | 8.4 | 251,000 |
| Of several waits in a row, the one that ends last comes first | 4.5 | 7.5 | 234,000 |
| No spins and no yields before a sleep | 4.0 | 7.2 | 186,000 |
| All of those but the thresholds | 4.8 | 8.2 | 203,000 |

- **Thresholds.** A sleeper used to be woken by any signal of a rank that it awaited, and a leader signals five times for each slab. It now publishes the least mark that it needs of each strand, and the signaller compares.
  A signal of any other call still wakes it, since that may show a mismatch. Loom tries the protocol, and the fault simulator wakes by the same rule. It holds for every sleeper beside a large call.
- **The longer sleep** needed a way for another thread to end it. The lock now rings the process's own doorbell.
- The longer sleep, the 16 turns and the end of yields hold only where [turns](turns-of-a-crowded-core.md) do: from 16 ranks to a core, with hops of 300 us or more.

| Release builds, three runs in turn; core-s | The transpose alone | A leg of 4 steps |
|---|---|---|
| 73dd8bbe | 6.1, 6.4, 5.7 | 8.6, 8.3, 9.1 |
| **c9afd20e,** which has other work too | **3.5, 3.2, 3.9** | **6.6, 6.4, 6.4** |

On 4x16 with two cores and hops of 1 ms, a job with a paused rank or a node that was cut off ended about 9 s after the fault, and one with a killed rank within 1.5 s. One whose connections were reset was exact (one run each).

## Wrong guesses

- **That polling was the waste.** Without yields alone, 600,000 yields became wake-ups, and the time stayed. What costs is getting the core at all.
- **`shoal run --bandwidth` as the link.** It filled the cores whatever was changed, and gave slabs of 12 KiB. With those a transpose takes 15 core-s before and 12 after, since each slab needs some eight wake-ups.
  A link that start-up reads as 90 Mbit/s gets such slabs. Longer ones for crowded cores would halve that, and lengthen the queue that a step waits in. That was not built.

## What is left

About 15 rings for each slab, and a rank's heartbeat. 40x16, whose slabs need grants, went from 8.6 to 6.7 core-s with the longer sleep, thresholds, the order of waits and no yields, and overflowed the shaper's queue when it was given more data. **No real machine has run this code.**
