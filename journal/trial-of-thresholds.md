# Thresholds and spared leaders, read by another

Commits 8cdd6f74 and ac74d0e5: [waking only for work](needless-wake-ups.md), and [sparing a step's leaders](spared-leaders.md). **No wrong answer, lost wake-up or weakened test was found.**

## Read

- A threshold can only admit too much. Two calls with one signature take the lesser mark, a later stage raises the compared value, and any other signature is admitted. Small calls signal as before.
- The thresholds take 80 bytes of a field of at least 128. No assertion holds that, so with over 26 strands they would overwrite the watchers. There are 14.
- Three plans use the reversed list of windows, and none depends on its order. The longer sleep still ends for a repair or a delayed delivery.
- Left open, as the entries say: the plan for 512x64 is not proved, and no real machine has run the new sleep.

## Tried

Emulated with `shoal run --latency 1ms`, in draft builds. Each thread made six checked transposes of 32 KiB a pair on a communicator of its own, with a late rank in each and an allreduce beside every second.

| Seconds; every result exact | Before | After |
|---|---|---|
| 3x16 on two cores, one thread | 0.54, 0.75, 0.60 | 0.60, 0.51, 0.61 |
| Three threads | 1.73, 1.61, 1.83 | 1.93, 1.88, 1.63 |
| 5,1,2 on one core, three threads, 2% loss: ten runs | 1.6 to 14.3 | 1.7 to 28.5 |

A late rank with another count gave all 48 an error within 0.3 s.

**An older weak place.** With loss, about half of the runs take under 4 s and the others over 11. The release build of 73dd8bbe does the same: 1.9 to 24.7 s in seven runs. The cause was not traced.
