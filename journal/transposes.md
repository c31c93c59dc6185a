# Transposes: one pass over each byte

## The problem

Where the cores set the pace, transposes had 0.4 to 0.9 of a tuned peer's speed, and pencil transposes 0.2 to 0.5. The staged route made up to five copies of a
byte besides the kernel's two: pack, keep for repair, set aside if the slab overtook another, move to its slot, and unpack. An alltoallv had no other route.

## Dense nodes

Emulated with `testbed --tuned --direct` on 4x64, with 8 ranks to each of 32 cores. One run each, in ms.

| A rank that finds no work | Staged, 1,536 B a pair | Staged, 48 KiB | Direct, 48 KiB |
|---|--:|--:|--:|
| Yields | 13.9 | 612 | 503 |
| Sleeps until it is woken | 28.8 | 1,073 | 388 |
| Naps for 100 us | 14.4 | 334 | 357 |
| **Naps for 500 us** | 13.1 | 308 | 317 |
