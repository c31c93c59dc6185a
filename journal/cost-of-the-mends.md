# What the mends cost

The main job, before the mends (6873b5f) and after (31cc326), on a machine of 32 cores that ran nothing else. The two took turns, five times each, after one
turn to warm up. The nodes are emulated. Each figure is the median of the five runs' means, with their range.

    shoal bench --layout 8x3 --latency 50us --bandwidth 2500mbit main --transpose 12MiB --rounds 3 --steps 20000
    shoal bench --layout 1x24 main --transpose 12MiB --rounds 3 --steps 20000

| | Before | After |
|---|---|---|
| 8x3: a step, in us | 123 (90 to 132) | 125 (83 to 127) |
| 8x3: a transpose, in ms | 107.3 (107.0 to 108.5) | 107.1 (107.0 to 107.6) |
| 8x3: a step during a transpose, in us | 313 (241 to 339) | 302 (215 to 323) |
| 1x24: a step, in us | 6.3 (5.9 to 6.4) | 5.2 (5.0 to 6.4) |
| 1x24: a transpose, in ms | 10.8 (10.6 to 11.4) | 11.0 (10.3 to 13.0) |
| 1x24: a step during a transpose, in us | 50 (43 to 57) | 48 (43 to 58) |

All the ranges overlap, so these runs show no difference. Two of the five transposes on 1x24 were slower than any before, by 6 and 13%.
Start-up of a large job, point to point, recovery and real networks were not timed. Each file in [bugs/](README.md#bugs) says what its mend costs in availability and protocol.
