"""Rank 3 crashes. In mpi4py's tree of messages only rank 2 waits for it, and the others wait for rank 2."""

import signal

from mpi4py import MPI

world = MPI.COMM_WORLD
try:
    world.allreduce(1)
    world.Agree(1)
    if world.rank == 3:
        signal.raise_signal(signal.SIGKILL)
    world.allreduce(1)
except MPI.Exception:
    world.Revoke()
count = world.Shrink().allreduce(1)
if world.rank == 0:
    print(f"{count} are left")
