"""Rank 0 is in `sendrecv` when its source dies. Its message is received only afterwards."""

import contextlib
import os
import signal

from mpi4py import MPI

world, halo = MPI.COMM_WORLD, b"tide" * 10_000_000
world.Agree(1)
if world.rank == 2:
    os.kill(os.getpid(), signal.SIGKILL)
if world.rank == 0:
    with contextlib.suppress(MPI.Exception):
        world.sendrecv(halo, dest=1, source=2)
survivors = world.Shrink()
if world.rank == 1:
    print("whole", world.recv(source=0) == halo)
survivors.Barrier()
