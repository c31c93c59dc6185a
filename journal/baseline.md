# The baseline

**da8c0db** is the first commit that does the main job from start to finish. Later versions are measured against it.

The command, with the testbed that runs one program under Shoal and its peers on the same emulated network:

    make install PREFIX=DIR
    testbed --lib DIR,mpich,mpich-ucx,openmpi,openmpi-flat,intel --layout 8x3 tidal 5000 48 3

From the commit after which `shoal bench` exists, `shoal bench main --layout 8x3 --latency 50us --bandwidth 2500mbit` times the
same three phases on Shoal's own emulation.

Emulated: 8x3, 50 us, 2,500 Mbit/s, a quiet machine of 32 cores, medians of three runs. The peers were run in the minutes after the
baseline and not in turn with it. MPICH 5.0.2 and Open MPI 5.0.11 show the better of two configurations.

| | da8c0db | MPICH | Open MPI | Intel MPI 2021.18 |
|---|---|---|---|---|
| Allreduce, mean us | 91 | 191 | 295 | 97 |
| Transpose of 48 MiB, s | 0.459 | 0.475 | 0.452 | 0.472 |
| Steps a second during a transpose | 2,277 | 271 | 70 | 278 |
| Longest stall during it, ms | 5.1 | 26 | 447 | 61 |

On 4x64 with shared cores (`tidal 1000 0.375 5`, one run) its allreduce took 1,032 us against Intel MPI's 277, and its transpose
0.096 s against 0.171.

It is a baseline for speed only. It has the hang described in [selection.md](selection.md), and the faults in recovery that
[simulator.md](simulator.md) lists.
