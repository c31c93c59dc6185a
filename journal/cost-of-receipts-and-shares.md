# What the mends of plain programs cost a leg and a halo

Two mends touch the main job: a message's receipt takes the small lane, and bulk work gets a least share of a rank's time.

**Emulated** by [the testbed](../bench/testbed/README.md) with `--tuned`, on a quiet machine of 32 cores (AMD EPYC). Release builds, default settings.
ddb33aa3 and 7e78e1bf ran in turn, four times each. Every result was exact. A cell has the median, and then the best and the worst run.

| | Before | After |
|---|--:|--:|
| Leg, `6x4 forecast 600 24 3`, ms | 557 (532 to 576) | 539 (522 to 586) |
| Leg, the same with `--express 46`, ms | 486 (432 to 510) | 458 (445 to 469) |
| Leg, `4x8 --direct forecast 400 48 3`, ms | 265 (264 to 275) | 266 (257 to 275) |
| Its slowest step beside the transpose, ms | 26.2 (22.9 to 32) | 33.5 (28.8 to 37.7) |
| Halo of 8 B, `4x8 --direct`, us | 41.9 (38.5 to 46) | 42.5 (36.4 to 43.9) |
| Of 4 KiB, us | 59.7 (54.7 to 63.6) | 60.8 (51 to 67) |
| Of 256 KiB, us | 1,535 (1,498 to 1,654) | 1,400 (1,378 to 1,501) |
| Of 1 MiB, us | 9,346 (9,172 to 9,454) | 9,076 (8,848 to 9,513) |
| Halo of 8 B, `1x16`, us | 3.05 (3.04 to 3.28) | 3.16 (2.75 to 3.22) |
| Of 4 KiB, us | 7.96 (7.48 to 9.65) | 8.27 (8.07 to 8.54) |
| Of 1 MiB, us | 4,465 (4,328 to 4,853) | 4,416 (4,135 to 4,872) |

No leg's or halo's median is worse than the worst run before. The one cost that shows is the slowest single step on the direct bridge, which is about a quarter longer.
That fits the turns of up to 4 ms that the least share gives, but was not traced. Only C was timed, and the two mends only together.
