# What a message costs on libfabric

**Problem.** Over the `shm` provider, which stands in for a fast network, a message took 1.2 times MPICH's time at 8 B, 1.8 at 4 KiB, 4.3 at 64 KiB and 4.8 at 1 MiB. [fabric.py](../bench/fabric.py) repeats this.

## The limit

A C program of 40 lines passed messages between two cores by the bare provider of libfabric 2.6, with no MPI, checksum or repair. Times are half a round trip in us, from three runs. The machine is an AMD EPYC guest, and its two cores mostly did not share a cache.

| Message | Through a pool | The same with stores past the caches | From the caller's unchanged buffer |
|---|--:|--:|--:|
| 96 B, injected | 0.8 to 0.9 | | |
| 4,184 B in one send | 4.9 to 5.4 | 4.5 to 4.8 | |
| 4,184 B injected in two halves | 3.0 to 3.2 | | |
| 64 KiB in one send | 42 to 48 | 17 to 19 | 8.6 to 9.8 |
| 64 KiB in four | 36 to 43 | 22 to 24 | |
| 1 MiB in eight | 346 to 487 | 222 to 242 | 121 to 129 |

So the copies and checksums were not the cause, as we had guessed. A ping-pong that never changes its buffer moves no data between the cores: MPICH's receiver reads the sender's buffer from its own cache. Any copy at the sender makes the data new, and then each line has to cross.
With a message that is new, MPICH takes 44 us for 64 KiB, and 600 for 1 MiB. **No design that sends from a pool can come within 1.8 times of MPICH on the unchanged buffer here.** An adapter reads memory either way.
