# What the mends cost

The main job, before the mends (6873b5f) and after (fbc7c6b), on a machine of 32 cores that ran nothing else. The two took turns, five times each, after one
turn to warm up. The nodes are emulated. Each figure is the median of the five runs' means, with their range.

    shoal bench --layout 8x3 --latency 50us --bandwidth 2500mbit main --transpose 12MiB --rounds 3 --steps 20000
    shoal bench --layout 1x24 main --transpose 12MiB --rounds 3 --steps 20000

| | Before | After |
|---|---|---|
| 8x3: a step, in us | 123 (122 to 125) | 123 (85 to 126) |
| 8x3: a transpose, in ms | 107.3 (107.0 to 107.5) | 107.2 (107.1 to 107.3) |
| 8x3: a step during a transpose, in us | 303 (290 to 319) | 299 (208 to 318) |
| 1x24: a step, in us | 6.1 (5.5 to 6.2) | 6.2 (5.9 to 6.3) |
| 1x24: a transpose, in ms | 10.0 (9.4 to 11.1) | 10.3 (10.2 to 10.5) |
| 1x24: a step during a transpose, in us | 45 (37 to 51) | 49 (36 to 51) |

All the ranges overlap. Inside one node the medians are worse: a transpose by 4%, and a step during it by 10%. The same comparison at 31cc326 had them 2% worse and 4% better.
Outside the main job, [the bound on idle buffers](bugs/private-memory.md) makes sums of 1 to 4 MiB take 1.2 to 1.6 times as long on a busy machine.
Start-up of a large job, point to point, recovery and real networks were not timed. Each file in [bugs/](bugs/README.md) says what its mend costs in availability and protocol.

## Again at d77af7b

The same commands and turns, against 6873b5f.

| | Before | After |
|---|---|---|
| 8x3: a step, in us | 124 (84 to 125) | 123 (123 to 127) |
| 8x3: a transpose, in ms | 107.1 (107.0 to 107.2) | 107.4 (107.1 to 108.2) |
| 8x3: a step during a transpose, in us | 301 (199 to 312) | 324 (299 to 333) |
| 1x24: a step, in us | 6.4 (5.7 to 6.8) | 6.3 (4.7 to 6.8) |
| 1x24: a transpose, in ms | 10.7 (10.0 to 11.6) | 10.1 (9.8 to 11.0) |
| 1x24: a step during a transpose, in us | 48 (44 to 53) | 47 (44 to 51) |

All the ranges overlap. On 8x3 the median step during a transpose is 8% worse, and only the old build had runs that were a third faster than the rest.
The main job has no nonblocking sends. [Their checksums](bugs/seals.md) make long ones take 60 to 80% longer inside a node, and up to 23% between nodes.
Its transposes got [checksums](bugs/sealed-collectives.md) after these runs. On four cores that made them 62% longer inside a node, and 22 to 36% between nodes.

## Again at 5dcdeba

The same commands and turns, against 6873b5f.

| | Before | After |
|---|---|---|
| 8x3: a step, in us | 125 (123 to 135) | 124 (122 to 131) |
| 8x3: a transpose, in ms | 107.5 (107.1 to 108.7) | 107.2 (107.2 to 108.0) |
| 8x3: a step during a transpose, in us | 323 (301 to 338) | 339 (336 to 405) |
| 1x24: a step, in us | 5.7 (5.3 to 6.2) | 5.2 (4.1 to 6.1) |
| 1x24: a transpose, in ms | 11.6 (10.7 to 12.4) | 11.5 (11.3 to 13.4) |
| 1x24: a step during a transpose, in us | 45 (43 to 47) | **76 (72 to 87)** |

**A step during a transpose is 69% slower inside a node,** and 5% between nodes. The slowest such step took 5.7 to 8.2 ms on 1x24, where it took 0.4 to 0.8, and 6 to 12 ms on 8x3, where it took about 2.
That is put down to the checksums of the pending transpose, and was not traced.
The rows of a transpose alone are of the blocking call, which has no checksums.

## Again at 0a61c78

The same commands and turns, against 6873b5f. No later change touches the path of a call.

| | Before | After |
|---|---|---|
| 8x3: a step, in us | 94 (80 to 127) | **128 (125 to 130)** |
| 8x3: a transpose, in ms | 107.3 (107.0 to 107.4) | 107.2 (107.2 to 109.5) |
| 8x3: a step during a transpose, in us | 250 (232 to 338) | **341 (322 to 374)** |
| 1x24: a step, in us | 5.7 (4.8 to 6.1) | 5.9 (5.4 to 6.1) |
| 1x24: a transpose, in ms | 10.1 (9.9 to 14.2) | 10.3 (9.7 to 11.2) |
| 1x24: a step during a transpose, in us | 47 (35 to 51) | **79 (72 to 294)** |

**Between nodes the median step is 36% slower,** alone and during a transpose. Runs there are of two kinds, by the time for a message that start-up measures. Three old runs were of the quick kind, and of the new ones only the warm-up, at 89 us.
The two other old runs took 125 and 127 us, and 299 and 338 during a transpose. Five runs cannot tell whether [the checks of sockets](bugs/replaced-descriptors.md) have made the quick kind rarer. Inside a node a step during a transpose is still two thirds slower.
