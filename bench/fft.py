"""Times a 3-D FFT in pencils with mpi4py-fft, forward and back, on fresh data that must come back: fft.py [SIDE...]."""

import sys

import numpy as np
from mpi4py import MPI
from mpi4py_fft import PFFT, newDistArray

ROUNDS = 9
world = MPI.COMM_WORLD

for side in map(int, sys.argv[1:] or ["64", "256"]):
    fft = PFFT(world, (side,) * 3, dtype=complex, planner_effort="FFTW_ESTIMATE")
    field, random, times_s = newDistArray(fft, False), np.random.default_rng(world.rank), []
    for _ in range(ROUNDS):
        field[:] = random.random(field.shape)
        world.Barrier()
        start_s = MPI.Wtime()
        back = fft.backward(fft.forward(field))
        times_s.append(world.allreduce(MPI.Wtime() - start_s, MPI.MAX))
        assert np.allclose(back, field)
    if world.rank == 0:
        print(f"fft/{side} us={np.median(times_s) * 1e6:.0f} worst_us={max(times_s[1:]) * 1e6:.0f}")
    fft.destroy()
