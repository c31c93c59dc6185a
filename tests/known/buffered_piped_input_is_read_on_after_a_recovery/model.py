"""Rank 0 reads a header from standard input before the loop, and an inflow in each step. Rank 1 crashes once."""

import os
import signal
import sys
from array import array

from mpi4py import MPI
from shoal_checkpoint import commit, protect, run_resilient


def model() -> None:
    world, step, level = MPI.COMM_WORLD, array("l", [0]), array("l", [0])
    protect(step=step, level=level)
    while step[0] < 12:
        level[0] += world.bcast(int(sys.stdin.readline()) if world.rank == 0 else None)
        step[0] += 1
        if step[0] % 4 == 0:
            commit()
        if step[0] == 10 and world.rank == 1 and os.getenv("CONTROL") != "1" and not os.path.exists("crashed"):
            os.mkdir("crashed")
            os.kill(os.getpid(), signal.SIGKILL)
    if world.rank == 0:
        print("level", level[0])


sys.stdin.readline()
run_resilient(model)
