# What the work on crowded cores costs where cores are free

156bb05e against the release ddb33aa3. **All figures are emulated**, on one machine of 32 cores, with release builds and default
settings. The commits alternate, and runs are in order. A star marks a run during which the machine's own host withheld its cores for 14 s or more.

No clear loss shows. In three rows below 156bb05e's median is above ddb33aa3's range, each with overlapping runs, and none repeated: the bare allreduce
at 4x32 (by 4%) and at 1x16 with 2 ranks a core (1%), and Python at 4x8 (3%). With its starred run left out, three rows of the first set
were: the leg with priorities, the cyclic leg and the pencils' rows. So were halos of 4 KiB. The second set repeats these, and none stays above.
Runs differ by 5 to 30%, so a small loss could hide.

## First set: `testbed --tuned`

| Run | ddb33aa3 | 156bb05e |
|---|---|---|
| Leg, 6x4, priorities, s | 1.082* 0.442 0.421 | 0.515 0.486 0.417 |
| Leg, 6x4, s | 0.879* 0.543 0.516 | 0.544 0.516 0.506 |
| Leg, uneven and cyclic, s | 0.794* 0.474 0.474 | 0.476 0.479 0.481 |
| Leg, 6x4, ocean, s | 0.698* 0.528 0.514 | 0.532 0.493 0.533 |
| Leg, 4x8 direct, s | 0.441* 0.267 0.258 | 0.264 0.264 0.250 |
| Pencils' columns, 6x4, ocean, ms | 168* 159 159 | 159 159 159 |
| Pencils' rows, 4x8 direct, ms | 22.5* 18.6 18.8 | 19.8 20.0 20.0 |
| Allreduce, 4x8 direct, µs | 39.9* 16.9 14.5 | 15.1 16.8 14.3 |
| Allreduce, 8x3, µs | 128* 91 102 | 101 94 102 |
| Allreduce, 4x64 direct (8 ranks a core), µs | 348* 220 201 | 201 213 207 |
| Transpose, 4x8 direct, ms | 73.8* 64.9 61.4 | 64.0 61.0 59.3 |
| Transpose, 8x3, ms | 249* 216 216 | 216 216 217 |
| Halos of 512 B, 1x16, µs | 5.75* 3.82 3.75 | 3.60 3.86 4.02 |
| Halos of 4 KiB, 4x8 direct, µs | 82.2* 54.0 51.6 | 57.9 58.3 56.4 |

The ocean leg's median, too, is 1% above the two unstarred runs, and the halos of 1x16 are too. They were not repeated.

## First set: `shoal run` under `taskset`

The median of a bare loop, in µs. Halos are 512 B to each of two neighbours.

| Layout, ranks a core | Allreduce, ddb33aa3 | 156bb05e | Halos, ddb33aa3 | 156bb05e |
|---|---|---|---|---|
| 1x16, 1 | 1.34* 1.00 1.02 | 0.98 1.01 1.01 | 2.13* 1.36 1.21 | 1.19 1.20 1.19 |
| 1x16, 2 | 7.96* 9.00 7.41 | 9.41 6.37 9.09 | 7.86* 7.31 7.20 | 6.97 6.30 6.81 |
| 1x16, 8 | 36.9* 39.5 44.1 | 33.0 45.4 39.0 | 44.3* 38.6 51.0 | 42.2 43.5 41.9 |
| 1x64, 32 | 363* 316 212 | 230 235 232 | 270* 255 209 | 200 217 195 |
| 4x4, 1 | 19.3* 12.5 10.5 | 10.2 9.0 11.9 | 13.5* 9.0 7.8 | 7.9 8.0 9.3 |
| 4x4, 2 | 47.2* 31.8 36.8 | 31.4 43.8 36.0 | 21.1* 24.4 23.7 | 17.6 20.0 19.7 |
| 4x8, 8 | 160* 146 228 | 155 136 160 | 87* 101 92 | 111 76 94 |
| 4x32, 32 | 585* 591 511 | 698 549 616 | 335* 369 280 | 273 321 290 |

| Halos and an allreduce from Python, µs | ddb33aa3 | 156bb05e |
|---|---|---|
| 4x4, 1 rank a core | 53.5* 66.7 48.1 | 46.3 53.0 49.9 |
| 4x8, 8 | 504* 522 500 | 535 544 498 |
| 1x64, 32 | 1548* 1517 1578 | 1431 1436 1432 |

## Second set

| Run | ddb33aa3 | 156bb05e |
|---|---|---|
| Leg, 6x4, priorities, s | 3.341* 1.715* 0.657 0.428 0.427 0.402 | 0.469* 0.448* 0.441 0.425 0.408 0.397 |
| Leg, uneven and cyclic, s | 1.631* 1.187* 0.467 0.483 0.476 0.474 | 0.479* 0.479* 0.475 0.480 0.475 0.481 |
| Pencils' rows, 4x8 direct, ms | 19.6* 20.3* 19.5 19.2 19.3 19.4 | 19.1* 18.7* 19.3 20.5 17.3 17.6 |
| Allreduce, 4x64 direct, µs | 284* 217* 203 242 209 220 | 247* 233* 206 224 186 212 |
| Transpose, 4x64 direct, ms | 13.2* 13.0* 11.4 11.2 10.7 10.2 | 12.5* 12.3* 10.9 10.6 10.4 10.4 |
| Halos of 4 KiB, 4x8 direct, µs | 57.9* 76.8* 53.7 54.7 55.7 53.8 | 58.4* 56.6* 53.2 55.7 55.1 53.7 |
| `uneven`'s hot ranks, 6x4 direct, µs | 3557* 3802* 3014 3416 2859 2700 | 3306* 3619* 3067 2936 2772 3477 |
| Fortran's halos and allreduce, 4x4, 1 rank a core, µs | 58.0* 64.0* 43.1 51.3 56.2 39.5 | 46.7* 69.4* 47.1 40.4 46.9 46.6 |
| The same, 4x8, 8 | 325* 394* 346 424 408 320 | 386* 372* 348 329 305 356 |
| The same, 1x64, 32 | 852* 897* 640 646 698 763 | 675* 689* 644 651 687 652 |

## The bars, at 156bb05e

`accept exact` holds, 8 of 8. `accept kept`, with `REPEATS=1`, holds 18 of 21. `faults` and `make forecast` were not run. The misses:

| Row | Measured | Bar |
|---|---|---|
| 8x3 with priorities: a step beside the transpose, over one alone | 3.33* | at most 2.1 |
| 8x3 with priorities: the overlap's speed-up | 0.69* | at least 0.9 |
| 1x24 direct sweep: the mean speed-up | 1.43 | at least 1.45 |

The first two come from the most disturbed run of all (114 s withheld). The sweep was not run at ddb33aa3, so its miss is unexplained.

The run with priorities, `tidal 5000 48 3`, was made again undisturbed, at the later 3a8a85c4 and without the peers. The step's bar holds. The overlap's
median is 1% above ddb33aa3's, and the bare allreduce's 2%: both just outside its narrow range, with overlapping runs. Nothing else was run at 3a8a85c4.

| 8x3 with priorities | ddb33aa3 | 3a8a85c4 |
|---|---|---|
| A step beside the transpose, over one alone | 1.87 1.87 1.82 | 1.80 1.64 2.08 |
| Overlap, s | 0.475 0.468 0.473 | 0.479 0.464 0.484 |
| Allreduce, µs | 94.5 97.6 96.9 | 98.9 100.7 93.5 |
| Transpose, s | 0.433 0.437 0.431 | 0.431 0.431 0.431 |
